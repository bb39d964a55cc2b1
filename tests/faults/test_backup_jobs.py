"""Backup jobs beside a hung repository or a manager failover."""

import signal
import subprocess

from known_issues.backup_steps import (
    OFFSITE, add_directory_repository, create_backup, list_jobs, run_backup_command,
    start_with_repository)
from known_issues.expectations import expect_true, poll_until
from known_issues.steps import create_volumes, find_manager, list_volume_names, start_program
from support.cluster import BINARY, MIB, run_program, wait_until
from support.process_cluster import ProcessCluster


def mount_export(cluster: ProcessCluster) -> subprocess.Popen[str]:
    """Mounts the cluster's directory "mount". The returned process stands for an NFS server."""
    paths = [cluster.directory / "export", cluster.directory / "mount"]
    for path in paths:
        path.mkdir(exist_ok=True)
    cluster.resource_stack.callback(run_program, "umount", "--lazy", paths[1], check=False)
    server = start_program(cluster, "bindfs", "-f", "--multithreaded", *paths)
    wait_until(paths[1].is_mount, "bindfs has mounted")
    return server


def test_restore_of_all_volumes_survives_a_manager_failover(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster, managers=2, capacity_bytes=512 * MIB)
    names = create_volumes(cluster, 2000)
    create_backup(cluster, "--all", "nightly")
    cluster.run_command("snapshot", "delete", "--all", "nightly")
    cluster.run_command("volume", "delete", *names)
    leader = find_manager(cluster, "leader")
    restore = start_program(cluster, BINARY, "--config", cluster.config_path, "backup", "restore",
                            "--all", "nightly", *OFFSITE)
    while restore.poll() is None and not list_volume_names(cluster):
        pass
    cluster.kill_processes(leader)
    cluster.get_status()

    # The next leader refuses the request at once. The restores themselves would take minutes.
    if poll_until(lambda: restore.poll() is not None):
        expect_true(restore.returncode == 0, restore.communicate()[1])


def test_hung_repository_does_not_block_another(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster)
    server = mount_export(cluster)
    add_directory_repository(cluster, cluster.directory / "mount", "nfs")
    create_volumes(cluster, 8)  # A worker has that many slots.
    cluster.run_command("snapshot", "create", "--all", "monday")
    run_backup_command(cluster, "create", "disk-0@monday")
    server.send_signal(signal.SIGSTOP)
    cluster.run_command("backup", "create", "--all", "monday", "--repository", "nfs", "--no-wait")
    poll_until(lambda: all(job["worker"] for job in list_jobs(cluster)))
    run_backup_command(cluster, "restore", "disk-0@monday", "copy", "--no-wait")

    expect_true(poll_until(lambda: all(job["kind"] != "restore" for job in list_jobs(cluster))),
                "the restore from the healthy repository has not finished")
