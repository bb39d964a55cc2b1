"""Administrative commands that fail, wait or misreport."""

import os
import time

from e2e.test_name_resolution import SERVER_FAILURE
from faults.test_leader_changes import start_cluster_with_node_names
from known_issues.expectations import (
    expect_success, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import (
    OLD_BLOCK, create_disk, restart_daemon, run_with_timeout, start_program)
from support.cluster import BINARY, MIB, RELEASE_0_3_BINARY
from support.process_cluster import ProcessCluster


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


@fails_always
def test_status_does_not_count_an_idle_released_node_whose_writes_hang(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries = {name: RELEASE_0_3_BINARY for name in ("manager-0", "node-0")}
    cluster.start_cluster(nodes=0)
    restart_daemon(cluster, "manager-0")
    for index in range(3):
        cluster.add_node(has_fault_device=index == 0)
    cluster.wait_until_joined()
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.wait_until_healthy()
    time.sleep(3)  # The group finishes its writes.
    device = cluster.devices["node-0"]
    for operation in ("write", "flush"):
        device.add_rule("hang", operation, device.all_blocks)

    expect_true(poll_until(lambda: cluster.get_status()["degraded_group_count"]),
                "no group is degraded")
