"""Administrative commands that fail, wait or misreport."""

import os
import signal
import time

from e2e.test_name_resolution import NameServer, RESOLVER_FILES, SERVER_FAILURE
from known_issues.expectations import expect_success, expect_true, fails_sometimes, poll_until
from known_issues.steps import (
    OLD_BLOCK, create_disk, find_manager, get_highest_usage, run_with_timeout, start_program,
    wait_until_down)
from support.cluster import BINARY, MIB
from support.process_cluster import ProcessCluster


@fails_sometimes
def test_snapshots_succeed_after_a_host_fails_during_a_drain(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0, managers=2,
                          manager_settings={"rebalance_delay": "1s", "node_timeout": "3s"})
    for index in range(6):
        cluster.add_node(host=f"host-{index // 2}")
    cluster.wait_until_joined()
    for index in range(8):
        create_disk(cluster, 32 * MIB, os.urandom(MIB // 2), f"disk-{index}")
    cluster.wait_until_healthy()
    leader = find_manager(cluster, "leader")
    time.sleep(2)
    # The pause of the drain's target keeps each move between its record and its commit.
    cluster.signal_process("node-1", signal.SIGSTOP)
    cluster.run_command("node", "drain", "node-0", "--no-wait")
    time.sleep(0.4)
    cluster.kill_processes(leader, "node-4", "node-5")
    cluster.signal_process("node-1", signal.SIGCONT)
    wait_until_down(cluster, "node-4", "node-5")

    expect_success(cluster.run_command("snapshot", "create", "--all", "first", check=False))


@fails_sometimes
def test_snapshot_succeeds_after_a_manager_failover_without_dns(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    name_server = NameServer(cluster.host)
    cluster.resource_stack.enter_context(name_server.socket)
    for name, text in zip(RESOLVER_FILES, (f"nameserver {cluster.host}", "", "hosts: files dns")):
        (cluster.directory / name).write_text(text + "\n")
    mounts = "".join(f'mount --bind "$0/{name}" /etc/{name}; ' for name in RESOLVER_FILES)
    for name in ("manager-0", "manager-1", "gateway-0", "node-0", "node-1", "node-2"):
        cluster.command_prefixes[name] = [
            "unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', str(cluster.directory)]
    cluster.start_cluster(nodes=0, managers=2)
    for index in range(3):
        cluster.add_node(advertise=f"node-{index}.test:{7101 + index}")
    cluster.wait_until_joined()
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("snapshot", "create", "disk@before")
    find_manager(cluster, "standby")
    name_server.response_code = SERVER_FAILURE
    cluster.kill_processes(find_manager(cluster, "leader"))
    cluster.get_status()

    expect_success(run_with_timeout(cluster, "snapshot", "create", "disk@after"))


@fails_sometimes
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


@fails_sometimes
def test_stalled_export_keeps_its_snapshot(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, capacity_bytes=128 * MIB)
    create_disk(cluster, 48 * MIB, os.urandom(48 * MIB))
    cluster.run_command("snapshot", "create", "disk@monday")
    os.mkfifo(path := cluster.directory / "pipe")
    start_program(cluster, "sh", "-c", 'exec "$@" >"$0"', path, BINARY, "--config",
                  cluster.config_path, "snapshot", "export", "disk@monday", "-")
    assert cluster.stack.enter_context(path.open("rb")).read(MIB)
    time.sleep(62)  # An export holds its snapshot for 60 s after each renewal.

    result = cluster.run_command("snapshot", "delete", "disk@monday", check=False)
    expect_true(result.returncode != 0, "the snapshot is deleted without --force")
