"""Restores of etcd from a backup."""

import os
import time
from pathlib import Path

from known_issues.expectations import STALL_SECONDS, expect_true, fails_usually, poll_until
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, restart_daemon)
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import MIB
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.spares import list_groups


def restore_and_wait(cluster: ProcessCluster, backup_path: Path) -> None:
    """Nothing shows that a merge is still to come, so this also waits for 3 s."""
    restore_catalog(cluster, backup_path)
    cluster.wait_until_joined()
    time.sleep(3)
    cluster.wait_until_joined()


@fails_usually
def test_restore_reverts_all_volumes_of_a_group_or_none(process_cluster: ProcessCluster) -> None:
    cluster, names = process_cluster, ["data", "log"]
    cluster.start_cluster(nodes=6)
    cluster.run_command("volume", "create", *names, "--size", EXTENT_BYTES,
                        "--consistency-group", "database")
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    for block, command in ((OLD_BLOCK, ["snapshot", "create", "data@first", "log@first"]),
                           (NEW_BLOCK, ["volume", "detach", *names, "--force"])):
        for name in names:
            NbdClient(cluster, name).write_range(block)
        cluster.run_command(*command)
    backup_path = back_up_catalog(cluster)
    log_nodes = list_groups(cluster, "log")[0]["nodes"]
    cluster.kill_processes(*log_nodes)
    cluster.run_command("snapshot", "revert", "--consistency-group", "database", "first",
                        "--no-wait", check=False)
    poll_until(lambda: cluster.query_json("volume", "show", "data")["state"] != "reverting", 5)
    cluster.kill_processes("manager-0")
    for name in log_nodes:
        cluster.start_process(name)
    restore_and_wait(cluster, backup_path)
    cluster.run_command("volume", "wait", *names, check=False)

    result = cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0", check=False)
    expect_true(result.returncode != 0
                or len({NbdClient(cluster, name).read_range(BLOCK_BYTES) for name in names}) == 1,
                "only one volume is reverted")


@fails_usually
def test_restores_out_of_order_end_no_node(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    first_path = back_up_catalog(cluster)
    for name in cluster.list_names("node"):
        restart_daemon(cluster, name)
        time.sleep(1)
        cluster.wait_until_healthy()
    second_path = back_up_catalog(cluster)
    restore_and_wait(cluster, first_path)
    time.sleep(12)  # The manager saves the nodes' marks periodically.
    third_path = back_up_catalog(cluster)
    restore_and_wait(cluster, second_path)
    restore_and_wait(cluster, third_path)

    expect_true(all(map(cluster.is_running, cluster.list_names("node"))), "a node has exited")


@fails_usually
def test_finished_revert_ends_after_a_restore(process_cluster: ProcessCluster) -> None:
    cluster, size_bytes = process_cluster, 16 * MIB
    cluster.start_cluster(nodes=3, capacity_bytes=128 * MIB, pacing_mode="fixed",
                          pacing_rate=10_000_000)
    client = create_disk(cluster, 64 << 30, os.urandom(size_bytes))
    cluster.run_command("snapshot", "create", "disk@first")
    client.write_range(os.urandom(size_bytes))
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.run_command("snapshot", "revert", "disk@first", "--no-wait")
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "wait", "disk")
    cluster.run_command("volume", "resize", "disk", "--size", 128 << 30)
    restore_and_wait(cluster, backup_path)

    expect_true(poll_until(lambda: cluster.query_json("volume", "show", "disk")["state"]
                           != "reverting", STALL_SECONDS), "the revert does not end")


@fails_usually
def test_restore_keeps_a_new_tenant_and_limit(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", EXTENT_BYTES)
    cluster.run_command("volume", "limit", "disk", "--iops", 100)
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "limit", "disk", "--iops", 0)
    cluster.run_command("tenant", "set", "shop")
    cluster.create_attached_volume("shop/disk", EXTENT_BYTES)
    restore_and_wait(cluster, backup_path)

    result = cluster.run_command("snapshot", "create", "shop/disk@first", check=False)
    expect_true(result.returncode == 0, result.stderr)
    expect_true(cluster.query_json("volume", "show", "disk")["limits"]["iops"] == 0,
                "the attached volume has its old limit")
