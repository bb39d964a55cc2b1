"""Backups in a directory repository."""

import concurrent.futures
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from known_issues.backup_steps import (
    GROUP, OFFSITE, add_directory_repository, create_backup, create_database, delete_volumes,
    list_backups, list_jobs, poll_for_new_backup, run_backup_command, set_backup_schedule,
    start_backup_cluster, wait_for_workers)
from known_issues.expectations import (
    expect_success, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import (
    BLOCK_BYTES, corrupt_data, create_volumes, find_manager, list_volume_names, restart_daemon,
    start_program)
from support.cluster import MIB, TIMEOUT_SECONDS, run_program, wait_until
from support.process_cluster import ProcessCluster


def start_with_repository(cluster: ProcessCluster, **options: object) -> Path:
    start_backup_cluster(cluster, **options)
    return add_directory_repository(cluster, cluster.directory / "repository")


def add_small_repository(cluster: ProcessCluster, size_bytes: int) -> Path:
    (path := cluster.directory / "repository").mkdir()
    run_program("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", path)
    cluster.resource_stack.callback(run_program, "umount", "--lazy", path)
    return add_directory_repository(cluster, path)


def mount_export(cluster: ProcessCluster) -> subprocess.Popen[str]:
    """Mounts the cluster's directory "mount". The returned process stands for an NFS server."""
    paths = [cluster.directory / "export", cluster.directory / "mount"]
    for path in paths:
        path.mkdir(exist_ok=True)
    cluster.resource_stack.callback(run_program, "umount", "--lazy", paths[1], check=False)
    server = start_program(cluster, "bindfs", "-f", "--multithreaded", *paths)
    wait_until(paths[1].is_mount, "bindfs has mounted")
    return server


@fails_always
def test_restore_of_all_volumes_reports_a_missing_group_member(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster)
    cluster.run_command("volume", "create", "data", "log", "--size", MIB, *GROUP)
    create_backup(cluster, *GROUP, "monday")
    create_backup(cluster, "data@test")
    run_backup_command(cluster, "prune", "--keep", 1)
    delete_volumes(cluster, "data", "log")
    result = run_backup_command(cluster, "restore", "--all", "monday", check=False)

    names = list_volume_names(cluster)
    expect_true(names == ["data", "log"] or result.returncode != 0 or "warning" in result.stderr,
                f"the restore has succeeded with only {names}")


@fails_sometimes
def test_restore_of_all_volumes_survives_a_manager_failover(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster, managers=2, capacity_bytes=512 * MIB)
    names = create_volumes(cluster, 2000)
    create_backup(cluster, "--all", "nightly")
    cluster.run_command("snapshot", "delete", "--all", "nightly")
    cluster.run_command("volume", "delete", *names)
    leader = find_manager(cluster, "leader")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restore = executor.submit(run_backup_command, cluster, "restore", "--all", "nightly",
                                  check=False)
        while not restore.done() and not list_volume_names(cluster):
            pass
        cluster.kill_processes(leader)

    expect_success(restore.result())


@fails_always
def test_group_backup_finds_all_lost_bases_in_one_attempt(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster)
    create_volumes(cluster, 12, MIB, *GROUP)
    create_backup(cluster, "--all", "monday")
    shutil.rmtree(path)
    add_directory_repository(cluster, path)
    cluster.run_command("snapshot", "create", "--all", "tuesday")
    run_backup_command(cluster, "create", "--all", "tuesday", "--no-wait")
    wait_until(lambda: all(job["failure_count"] >= 3 for job in list_jobs(cluster)),
               "the job has ended, or has failed three times")

    expect_true(list_backups(cluster, "--all", "tuesday"), f"jobs={list_jobs(cluster)}")


@fails_always
def test_readded_repository_prunes_the_backups_of_its_cluster(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster)
    cluster.run_command("volume", "create", "db", "--size", MIB)
    create_backup(cluster, "db@monday")
    delete_volumes(cluster, "db")
    cluster.run_command("repository", "remove", "offsite")
    add_directory_repository(cluster, path)
    result = run_backup_command(cluster, "prune", "db@monday", check=False)

    expect_true(not list_backups(cluster), f"the backup remains: {result.stderr}")


@fails_always
def test_full_repository_can_be_pruned(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster)
    path = add_small_repository(cluster, 4 * MIB)
    create_database(cluster)
    create_backup(cluster, "db@monday")
    cluster.write_export("db", os.urandom(MIB))
    create_backup(cluster, "db@tuesday")
    (path / "filler").write_bytes(bytes(shutil.disk_usage(path).free))

    expect_success(run_backup_command(cluster, "prune", "db", "--keep", 1, check=False))


@fails_sometimes
def test_schedule_deletes_the_packs_of_a_backup_that_did_not_fit(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster, capacity_bytes=512 * MIB)
    add_small_repository(cluster, 128 * MIB)
    create_database(cluster, 160 * MIB)
    set_backup_schedule(cluster, "3s")
    wait_until(lambda: "No space" in str(cluster.get_status()["backups"]["last_error"]),
               "a backup has filled the repository")
    with cluster.open_export("db") as handle:
        for offset in range(40 * MIB, 160 * MIB, 8 * MIB):
            handle.trim(8 * MIB, offset)

    expect_true(poll_for_new_backup(cluster), cluster.get_status()["backups"]["last_error"])


@fails_sometimes
def test_schedule_uses_the_worker_that_reaches_the_repository(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster, worker_count=2)
    create_database(cluster)
    set_backup_schedule(cluster, "2s")
    assert poll_for_new_backup(cluster, TIMEOUT_SECONDS)
    prefix = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o ro tmpfs "$0" && exec "$@"',
              str(path)]
    # The manager's choice depends on the names, and on the order of the connections.
    for broken_name in ("worker-0", "worker-1"):
        for names in (("worker-0", "worker-1"), ("worker-1", "worker-0")):
            cluster.command_prefixes = {broken_name: prefix}
            for name in names:
                cluster.kill_processes(name)
                wait_for_workers(cluster, 1)
                cluster.start_process(name)
                wait_for_workers(cluster, 2)

            expect_true(poll_for_new_backup(cluster), cluster.get_status()["backups"]["last_error"])


@fails_always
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


@fails_sometimes
def test_job_survives_a_short_outage_of_a_mount(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster)
    server = mount_export(cluster)
    path = add_directory_repository(cluster, cluster.directory / "mount")
    create_database(cluster)
    cluster.run_command("snapshot", "create", "db@monday")
    server.kill()
    server.wait()
    batch_id = cluster.query_json("backup", "create", "db@monday", *OFFSITE, "--no-wait")["id"]
    time.sleep(3)
    cluster.signal_process("worker-0", signal.SIGSTOP)  # It must not see the bare mount point.
    run_program("umount", "--lazy", path)
    mount_export(cluster)
    cluster.signal_process("worker-0", signal.SIGCONT)

    expect_success(cluster.run_command("backup", "wait", batch_id, check=False))


@fails_always
def test_restore_of_all_volumes_notices_a_symbolic_link(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    repository = start_with_repository(cluster)
    names = create_volumes(cluster, 2)
    create_backup(cluster, "--all", "monday")
    path = next(repository.rglob(list_backups(cluster, names[0])[0]["id"].split("/")[0]))
    path.symlink_to(path.rename(cluster.directory / "second-disk"))
    delete_volumes(cluster, *names)
    result = run_backup_command(cluster, "restore", "--all", "monday", check=False)

    expect_true(list_volume_names(cluster) == names or result.returncode != 0
                or "warning" in result.stderr, f"only {list_volume_names(cluster)} are restored")


@fails_sometimes
def test_failing_schedule_does_not_accumulate_packs(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster, capacity_bytes=128 * MIB)
    contents = create_database(cluster, 40 * MIB)
    for name in cluster.list_names("node"):  # The restart empties its cache.
        cluster.wait_until_healthy()
        restart_daemon(cluster, name)
    cluster.wait_until_healthy()
    for name in cluster.list_names("node"):
        corrupt_data(cluster, name, contents[-BLOCK_BYTES:][:64])
    set_backup_schedule(cluster, "2s")

    def get_size() -> int:
        return int(run_program("du", "--summarize", "--bytes", path, check=False).stdout.split()[0])
    expect_true(not poll_until(lambda: get_size() > 4 * len(contents), 30),
                f"the repository has {get_size()} bytes, and {len(list_backups(cluster))} backups")


@fails_always
def test_backup_of_a_restored_volume_is_pruned_by_name(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster)
    cluster.run_command("volume", "create", "db", "--size", MIB)
    create_backup(cluster, "db@monday")
    delete_volumes(cluster, "db")
    run_backup_command(cluster, "restore", "db@monday", "db")
    run_backup_command(cluster, "prune", "db", "--keep", 0)
    create_backup(cluster, "db@tuesday")

    expect_success(run_backup_command(cluster, "prune", "db@tuesday", check=False))


@fails_always
def test_group_backup_reports_a_member_without_the_snapshot(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster)
    names = create_volumes(cluster, 2, MIB, *GROUP)
    cluster.run_command("snapshot", "create", *GROUP, "monday")
    cluster.run_command("snapshot", "delete", f"{names[1]}@monday")
    result = run_backup_command(cluster, "create", *GROUP, "monday", check=False)

    expect_true(result.returncode != 0 or "warning" in result.stderr, result.stdout)
