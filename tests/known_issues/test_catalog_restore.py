"""What `catalog restore` loses or revives."""

import os
import time

from known_issues.expectations import (
    expect_success, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import (
    create_disk, create_volumes, get_node, list_volume_names, run_catalog_restore,
    try_restore_catalog, wait_until_down)
from support.catalog_backup import back_up_catalog
from support.cluster import MIB
from support.process_cluster import ProcessCluster


@fails_sometimes
def test_deleted_volume_stays_deleted_after_a_disk_replacement(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster()
    kept_name, deleted_name = create_volumes(cluster, 2, 32 * MIB)
    backup_path = back_up_catalog(cluster)
    cluster.kill_processes("node-0")
    wait_until_down(cluster, "node-0")
    cluster.erase_disk("node-0")
    cluster.start_process("node-0")
    cluster.wait_until_joined()
    cluster.wait_until_healthy()
    cluster.run_command("volume", "delete", deleted_name)
    time.sleep(2)  # The nodes delete its copies.
    run_catalog_restore(cluster, backup_path)

    expect_true(poll_until(lambda: list_volume_names(cluster) == [kept_name], 10),
                f"{deleted_name} has returned, although every node is up")


@fails_sometimes
def test_node_with_copies_of_a_deleted_volume_can_be_removed(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(manager_settings={"rebalance_delay": "1s"})
    backup_path = back_up_catalog(cluster)
    create_disk(cluster, 32 * MIB, os.urandom(MIB)).close_connection()
    cluster.wait_until_healthy()
    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.kill_processes("node-0")
    wait_until_down(cluster, "node-0")
    cluster.run_command("volume", "delete", "disk")
    time.sleep(2)  # The other nodes delete its copies.
    cluster.kill_processes("manager-0")
    cluster.start_process("node-0")
    run_catalog_restore(cluster, backup_path)
    cluster.run_command("node", "drain", "node-0")
    poll_until(lambda: get_node(cluster, "node-0")["statistics"]["used_bytes"] == 0, 5)

    expect_success(cluster.run_command("node", "remove", "node-0", "--force", check=False))


@fails_always
def test_consistency_group_of_attached_volumes_keeps_its_name(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    names = create_volumes(cluster, 2)
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "join", *names, "--consistency-group", "db")
    run_catalog_restore(cluster, backup_path)

    group = cluster.query_json("volume", "show", names[0])["consistency_group"]
    expect_true(group == "db", f"consistency_group={group}")


@fails_always
def test_catalog_restore_reads_quoted_etcd_settings(process_cluster: ProcessCluster) -> None:
    """`etcdctl member add` prints its settings with quotes, and systemd removes them."""
    cluster = process_cluster
    cluster.start_cluster(nodes=0, gateways=0)

    expect_success(try_restore_catalog(cluster, back_up_catalog(cluster), quote='"'))
