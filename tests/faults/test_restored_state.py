"""What `catalog restore` keeps of the changes since the backup."""

import os
import time

from known_issues.backup_steps import (
    OFFSITE, add_directory_repository, create_backup, create_database, list_backups, list_jobs,
    run_backup_command, start_backup_cluster, wait_for_jobs, wait_for_workers)
from known_issues.expectations import poll_until
from known_issues.steps import (
    OLD_BLOCK, create_disk, create_volumes, get_node, list_volume_names, run_catalog_restore,
    try_restore_catalog, wait_until_down)
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, wait_until
from support.process_cluster import ProcessCluster
from support.s3 import S3Server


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

    assert poll_until(lambda: list_volume_names(cluster) == [kept_name], 10), (
        f"{deleted_name} has returned, although every node is up")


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

    cluster.run_command("node", "remove", "node-0", "--force")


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
    assert group == "db", f"consistency_group={group}"


def test_catalog_restore_reads_quoted_etcd_settings(process_cluster: ProcessCluster) -> None:
    """`etcdctl member add` prints its settings with quotes, and systemd removes them."""
    cluster = process_cluster
    cluster.start_cluster(nodes=0, gateways=0)

    result = try_restore_catalog(cluster, back_up_catalog(cluster), quote='"')
    assert result.returncode == 0, result.stderr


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
    assert delay_seconds <= 0, f"the snapshot is dated {delay_seconds=:.0f} too late"


def compute_schedule_times(delay_seconds: int) -> list[str]:
    """Returns the options for an interval of about a day that is first due in `delay_seconds`."""
    due_time = int(time.time()) + delay_seconds
    interval = next(seconds for seconds in range(86400, 2 * 86400)
                    if due_time % seconds % 60 == 0 and due_time % seconds < 86400)
    return ["--every", f"{interval}s", "--at",
            time.strftime("%H:%M", time.gmtime(due_time % interval))]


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
    run_backup_command(cluster, "restore", name, "copy")


def test_restore_job_survives_the_return_of_a_removed_gateway(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster, gateways=2)
    add_directory_repository(cluster, cluster.directory / "repository")
    create_database(cluster)
    create_backup(cluster, "db@monday")
    backup_path = back_up_catalog(cluster)
    cluster.create_attached_volume("guest", MIB, "gateway-1")
    for index in range(6):  # The state of gateway-1 becomes newer than the catalog's backup.
        cluster.run_command("snapshot", "create", f"guest@snapshot-{index}")
        cluster.run_command("snapshot", "delete", f"guest@snapshot-{index}")
    cluster.kill_processes("gateway-1")
    run_catalog_restore(cluster, backup_path)
    wait_until(lambda: cluster.run_command("gateway", "fence", "gateway-1", "--remove",
                                           check=False).returncode == 0, "gateway-1 is removed")
    cluster.kill_processes("worker-0")  # The job stays unfinished, as that of a large volume does.
    run_backup_command(cluster, "restore", "db@monday", "copy", "--no-wait")
    cluster.start_process("gateway-1")
    poll_until(lambda: not list_jobs(cluster))
    cluster.start_process("worker-0")
    wait_for_jobs(cluster)

    assert "copy" in list_volume_names(cluster), "the restore job has ended without a volume"


def test_catalog_restore_keeps_the_lock_of_a_repository(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    server = S3Server(cluster.resource_stack, "minio", cluster.directory / "s3")
    start_backup_cluster(cluster)
    server.add_repository(cluster, "offsite")
    create_database(cluster)
    backup_path = back_up_catalog(cluster)
    server.add_repository(cluster, "offsite", "--lock", "30d")
    run_catalog_restore(cluster, backup_path)
    wait_for_workers(cluster)
    cluster.run_command("repository", "resume-pruning", "offsite")

    result = create_backup(cluster, "db@monday", check=False)
    assert result.returncode == 1 and "--lock 2592000s" in result.stderr, result.stderr
    server.add_repository(cluster, "offsite", "--lock", "2592000s")
    run_backup_command(cluster, "create", "db@monday")
    backup, = list_backups(cluster)
    assert backup["locked_until_unix_seconds"] > time.time() + 29 * 86400
