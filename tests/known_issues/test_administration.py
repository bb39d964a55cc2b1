"""Administrative commands that fail, wait or misreport."""

import os
import time

from e2e.test_name_resolution import SERVER_FAILURE
from faults.test_leader_changes import start_cluster_with_node_names
from known_issues.expectations import expect_success, expect_true, fails_always, fails_sometimes
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, NODE_PORTS, mark_daemons, set_packet_rules)
from known_issues.steps import (
    OLD_BLOCK, add_relayed_gateway, create_disk, restart_manager, run_with_timeout, start_program)
from support.api import ApiClient
from support.cluster import BINARY, MIB, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_sometimes
def test_clone_leaves_a_node_that_cannot_open_connections(isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    mark_daemons(cluster, "node-0")
    cluster.start_cluster(nodes=5, manager_settings={"member_timeout": "3s"})
    create_disk(cluster, 32 * MIB, os.urandom(4 * MIB))
    cluster.run_command("snapshot", "create", "disk@base")
    cluster.wait_until_healthy()
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    cluster.run_command("volume", "create", "clone", "--from", "disk@base")

    expect_success(run_with_timeout(cluster, "volume", "wait", "clone", timeout_seconds=20))


@fails_always
def test_rebuilt_nodes_of_a_dead_host_are_removed_after_a_manager_restart(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    names = [cluster.add_node(host="large-host") for _ in range(3)]
    cluster.wait_until_joined()
    create_disk(cluster, 32 * MIB, OLD_BLOCK)
    cluster.kill_processes(*names)
    wait_until(lambda: all(node["state"] == "down" and node["replica_count"] == 0
                           and node["spare_count"] == 0 for node in cluster.get_status()["nodes"]
                           if node["name"] in names), "the copies are rebuilt")
    restart_manager(cluster)
    time.sleep(8)  # The new leader waits for the reports of all nodes.

    expect_success(cluster.run_command("node", "remove", names[0], check=False))


@fails_sometimes
def test_snapshot_deletion_respects_a_reader_on_a_silent_gateway(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    relay = add_relayed_gateway(cluster)
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("snapshot", "create", "disk@first")
    reader = NbdClient(cluster, "disk@first")
    reader.read_range(len(OLD_BLOCK))
    relay.start_partition()
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "down", "it is down")
    assert reader.read_range(len(OLD_BLOCK)) == OLD_BLOCK

    result = cluster.run_command("snapshot", "delete", "disk@first", check=False)
    expect_true(result.returncode != 0, "the snapshot is deleted without --force")


@fails_always
def test_request_id_is_not_reused_with_another_revision(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    api = ApiClient(cluster.add_api_daemon(), None)
    cluster.stack.callback(api.channel.close)
    cluster.create_attached_volume("db", MIB)
    api.change_volume("DetachVolume", "db", request_id="detach", force=True)
    api.change_volume("AttachVolume", "db", request_id="attach", gateway="gateway-0")

    code = api.get_code("DetachVolume", name="db", request_id="detach", force=True,
                        expected_revision=api.read_revision("db"))
    expect_true(code == "INVALID_ARGUMENT", f"the call gives {code=}")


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


@fails_always
def test_snapshot_succeeds_after_a_manager_restart_without_dns(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    start_cluster_with_node_names(cluster).response_code = SERVER_FAILURE
    cluster.kill_processes("manager-0", "manager-1")
    cluster.start_process("manager-0")
    cluster.get_status()

    expect_success(run_with_timeout(cluster, "snapshot", "create", "disk@after"))
