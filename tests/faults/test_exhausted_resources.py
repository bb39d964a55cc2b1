"""Background work and logs that take the space or the buffers of guests."""

import os
import time

import nbd
import pytest

from known_issues.backup_steps import (
    add_directory_repository, create_backup, create_database, run_backup_command,
    start_backup_cluster)
from known_issues.expectations import STALL_SECONDS, expect_success, expect_true, poll_until
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, NODE_PORTS, mark_daemons, set_packet_rules)
from known_issues.steps import (
    OLD_BLOCK, create_volumes, get_highest_usage, list_volume_names, wait_until_stored)
from support.cluster import MIB, run_steadydisk
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def test_drain_does_not_fill_the_metadata_of_other_nodes(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(manager_settings={"rebalance_delay": "1s"})
    cluster.create_attached_volume("db", 32 * MIB)
    for index in range(66):  # They take about 80% of each node's metadata.
        cluster.run_command("volume", "create", f"thin-{index}", "--size", "256GiB", check=False)
    if (cluster.run_command("snapshot", "create", "db@before", check=False).returncode
            or cluster.run_command("node", "drain", "node-3", "--no-wait", check=False).returncode):
        return
    poll_until(lambda: get_highest_usage(cluster, "metadata_bytes", "metadata_limit_bytes") > 0.92,
               60)

    expect_success(cluster.run_command("snapshot", "create", "db@after", check=False))


@pytest.mark.usefixtures("raise_file_limit")
def test_writes_resume_without_a_manager_after_a_partition_and_a_power_loss(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    cluster.start_cluster(nodes=0, gateways=4)
    for index in range(6):
        with (path := cluster.directory / f"sparse-{index}.image").open("wb") as file:
            file.truncate(20 << 30)
        run_steadydisk("format", path)
        mark_daemons(cluster, f"node-{index}")
        cluster.add_node(device=path)
    cluster.wait_until_joined()
    time.sleep(3)  # A node that counts as slow gets no copies.
    poll_until(lambda: not any(node["is_slow"] for node in cluster.get_status()["nodes"]))
    names = create_volumes(cluster, 1200, 2 * MIB)
    clients: list[NbdClient] = []
    cluster.stack.callback(clients.clear)
    for index, gateway in enumerate(cluster.list_names("gateway")):
        cluster.run_command("volume", "attach", *names[index::4], "--gateway", gateway)
        clients += [NbdClient(cluster, name, gateway) for name in names[index::4]]
    for client in clients:
        client.write_range(OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("manager-0")

    def have_all_replies() -> bool:
        for handle in (client.handle for client in clients):
            while handle.aio_in_flight() and handle.poll(0):
                pass
        return not any(client.handle.aio_in_flight() for client in clients)

    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    data = bytearray(os.urandom(36 << 10))
    for client in clients:
        for index in range(14):
            client.handle.aio_pwrite(data, index << 16)
        while client.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            if not client.handle.poll(20):
                break
    poll_until(have_all_replies, 6)
    # Appends pass, but their replies do not.
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp sport {NODE_PORTS} meta length gt 60 drop")
    poll_until(have_all_replies, 6)
    cluster.kill_processes(*cluster.list_names("node"))
    set_packet_rules()
    for name in cluster.list_names("node"):
        cluster.start_process(name)

    has_resumed = poll_until(have_all_replies, 2 * STALL_SECONDS)
    stalled_count = sum(client.handle.aio_in_flight() > 0 for client in clients)
    expect_true(has_resumed, f"every node runs, but {stalled_count=} volumes have no reply")


def test_restore_that_does_not_fit_is_refused(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster, capacity_bytes=96 * MIB)
    add_directory_repository(cluster, cluster.directory / "repository")
    create_database(cluster, 44 * MIB)
    create_backup(cluster, "db@first")
    wait_until_stored(cluster, 44 * MIB)

    result = run_backup_command(cluster, "restore", "db@first", "copy", check=False)
    assert result.returncode == 1 and "no space for an import" in result.stderr
    assert list_volume_names(cluster) == ["db"]
