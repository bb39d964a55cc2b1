"""What `catalog restore` loses or revives."""

import os
import time

from known_issues.backup_steps import (
    OFFSITE, add_directory_repository, list_backups, run_backup_command, start_backup_cluster,
    wait_for_workers)
from known_issues.expectations import (
    expect_success, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import (
    OLD_BLOCK, create_disk, create_volumes, find_manager, get_node, list_volume_names,
    run_catalog_restore, try_restore_catalog, wait_until_down)
from support.catalog_backup import back_up_catalog, run_etcdctl
from support.cluster import MIB, run_steadydisk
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


@fails_always
def test_recovered_snapshot_is_not_dated_after_its_creation(
        process_cluster: ProcessCluster) -> None:
    """A standby computes its lag from that time."""
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    create_disk(cluster, MIB, OLD_BLOCK)
    backup_path = back_up_catalog(cluster)
    cluster.run_command("snapshot", "create", "disk@monday")
    latest_time = time.time()
    time.sleep(2)
    run_catalog_restore(cluster, backup_path)

    snapshot, = cluster.query_json("snapshot", "list", "disk")
    delay_seconds = snapshot["created_unix_seconds"] - latest_time
    expect_true(delay_seconds <= 0, f"the snapshot is dated {delay_seconds=:.0f} too late")


def compute_schedule_times(delay_seconds: int) -> list[str]:
    """Returns the options for an interval of about a day that is first due in `delay_seconds`."""
    due_time = int(time.time()) + delay_seconds
    interval = next(seconds for seconds in range(86400, 2 * 86400)
                    if due_time % seconds % 60 == 0 and due_time % seconds < 86400)
    return ["--every", f"{interval}s", "--at",
            time.strftime("%H:%M", time.gmtime(due_time % interval))]


@fails_sometimes
def test_scheduled_backup_keeps_a_unique_name_after_a_catalog_restore(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster)
    add_directory_repository(cluster, cluster.directory / "repository")
    create_disk(cluster, MIB, OLD_BLOCK)
    command = ["snapshot", "schedule", "set", "nightly", "--all", *compute_schedule_times(5),
               "--keep", 2, "--keep-backups", 30, *OFFSITE]
    cluster.run_command(*command)
    backup_path = back_up_catalog(cluster)
    if not poll_until(lambda: list_backups(cluster)):
        return  # The schedule was set after its time.
    run_catalog_restore(cluster, backup_path)
    wait_for_workers(cluster)
    cluster.run_command(*command)
    poll_until(lambda: len(list_backups(cluster)) > 1, 10)

    name = f"disk@{list_backups(cluster)[0]['snapshot']}"
    expect_success(run_backup_command(cluster, "restore", name, "copy", check=False))


@fails_sometimes
def test_key_rotation_ignores_a_manager_that_a_catalog_restore_has_revived(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    run_steadydisk("key", "init", key_directory := cluster.directory / "keys")
    cluster.start_cluster(nodes=3, managers=2, manager_settings={"key_directory": key_directory})
    create_volumes(cluster, 1)
    find_manager(cluster, "standby")
    backup_path = back_up_catalog(cluster)
    cluster.kill_processes("manager-1")
    run_etcdctl(cluster, "del", "steadydisk/manager/manager-1")
    run_catalog_restore(cluster, backup_path)

    expect_success(cluster.run_command("key", "rotate", key_directory, check=False))
