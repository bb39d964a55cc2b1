"""The records of backups after `repository add`, a rollback, a repetition or a pause."""

import os
import shutil
import signal
import subprocess
import time

from known_issues.backup_steps import (
    GROUP, OFFSITE, add_directory_repository, create_backup, create_database, list_backups,
    run_backup_command, start_backup_cluster, start_with_repository, wait_for_jobs,
    wait_for_workers)
from known_issues.expectations import expect_success, expect_true, poll_until
from known_issues.steps import create_volumes, start_program
from support.cluster import BINARY, MIB, OLD_BINARY, wait_until
from support.process_cluster import ProcessCluster, make_clock_environment

DAY_SECONDS = 24 * 3600


def restart_backup_daemons(cluster: ProcessCluster, binary: str, clock_offset_days: int) -> None:
    cluster.kill_processes("manager-0", "worker-0")
    cluster.environments["manager-0"] = make_clock_environment(clock_offset_days * DAY_SECONDS)
    for name in ("manager-0", "worker-0"):
        cluster.binaries[name] = binary
        cluster.start_process(name)
    cluster.wait_until_joined()
    wait_for_workers(cluster)


def test_prune_after_a_rollback_keeps_a_backup_whose_commit_is_missing(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY  # It creates the catalog at version 5.
    start_backup_cluster(cluster)
    restart_backup_daemons(cluster, BINARY, clock_offset_days=0)
    path = add_directory_repository(cluster, cluster.directory / "repository")
    names = create_volumes(cluster, 2, MIB, *GROUP)
    create_backup(cluster, *GROUP, "initial")
    run_backup_command(cluster, "prune", *names, "--keep", 30)
    initial_commits, initial_manifests = set(path.glob("groups/*")), set(path.rglob("*.manifest"))
    # The first run is due in 12 hours, so only a clock offset starts a run.
    due_time = time.strftime("%H:%M", time.gmtime(time.time() + DAY_SECONDS / 2))
    cluster.run_command("snapshot", "schedule", "set", "nightly", *GROUP, "--every", "24h",
                        "--at", due_time, "--keep", 5, *OFFSITE, "--keep-backups", 30)
    restart_backup_daemons(cluster, OLD_BINARY, clock_offset_days=1)
    wait_until(lambda: set(path.glob("groups/*")) - initial_commits, "the schedule has committed")
    wait_for_jobs(cluster)
    commits = set(path.glob("groups/*")) - initial_commits
    manifests = set(path.rglob("*.manifest")) - initial_manifests
    for binary, snapshot in ((OLD_BINARY, "before-upgrade"), (BINARY, "after-upgrade")):
        restart_backup_daemons(cluster, binary, clock_offset_days=1)
        cluster.run_command("snapshot", "create", *GROUP, snapshot)
        run_backup_command(cluster, "create", *GROUP, snapshot, "--full")
    for commit in commits:
        commit.unlink()
    restart_backup_daemons(cluster, BINARY, clock_offset_days=2)

    expect_true(not poll_until(lambda: not all(manifest.exists() for manifest in manifests)),
                "the scheduled prune has deleted a confirmed backup within --keep-backups 30")


def test_verify_reports_a_lost_backup_after_newer_lineages_are_erased(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster)
    path = add_directory_repository(cluster, cluster.directory / "repository")
    create_database(cluster)
    create_backup(cluster, "db@monday")
    live_lineages = set(path.glob("lineages/*"))
    names = create_volumes(cluster, 8)  # `repository add` samples that many lineages.
    snapshots = [f"{name}@monday" for name in names]
    create_backup(cluster, *snapshots)
    cluster.run_command("snapshot", "delete", *snapshots)
    cluster.run_command("volume", "delete", *names)
    earlier_manifests = set(path.rglob("*.manifest"))
    create_backup(cluster, "db@tuesday")
    for manifest in set(path.rglob("*.manifest")) - earlier_manifests:
        manifest.unlink()
    for lineage in set(path.glob("lineages/*")) - live_lineages:
        shutil.rmtree(lineage)
    add_directory_repository(cluster, path)

    expect_true(run_backup_command(cluster, "verify", "db", check=False).returncode != 0,
                "verify succeeds without the manifest of db@tuesday")


def test_prune_succeeds_after_a_repository_without_backups_is_emptied(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster)
    path = add_directory_repository(cluster, cluster.directory / "repository")
    create_database(cluster)
    create_backup(cluster, "db@monday")
    run_backup_command(cluster, "prune", "db", "--keep", 0)
    shutil.rmtree(path / "lineages")
    add_directory_repository(cluster, path)
    for snapshot in ("tuesday", "wednesday"):
        create_backup(cluster, f"db@{snapshot}")

    expect_success(run_backup_command(cluster, "prune", "db", "--keep", 1, check=False))


def test_verify_reports_a_group_commit_that_is_lost_after_a_prune(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_backup_cluster(cluster)
    path = add_directory_repository(cluster, cluster.directory / "repository")
    create_volumes(cluster, 2, MIB, *GROUP)
    create_backup(cluster, *GROUP, "monday")
    (commit,) = path.glob("groups/*")
    create_backup(cluster, *GROUP, "tuesday")
    run_backup_command(cluster, "prune")
    commit.unlink()

    result = run_backup_command(cluster, "verify", check=False)
    assert result.returncode != 0 and "is not committed" in result.stderr


def test_prune_without_names_covers_a_repository_that_was_added_again(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster)
    name, = create_volumes(cluster, 1)
    for snapshot in ("monday", "tuesday"):
        create_backup(cluster, f"{name}@{snapshot}")
    cluster.run_command("repository", "remove", "offsite")
    add_directory_repository(cluster, path)
    result = run_backup_command(cluster, "prune", "--keep", 1)

    expect_true(len(list_backups(cluster)) == 1, f"both backups remain: {result.stdout}")


def test_prune_covers_a_volume_that_becomes_known_while_it_waits(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    path = start_with_repository(cluster)
    cluster.run_command("volume", "create", "db", "--size", MIB)
    for snapshot in ("monday", "tuesday"):
        create_backup(cluster, f"db@{snapshot}")
    cluster.run_command("snapshot", "create", "db@wednesday")
    cluster.run_command("repository", "remove", "offsite")
    add_directory_repository(cluster, path)
    cluster.kill_processes("worker-0")
    prune = cluster.query_json("backup", "prune", "--keep", 1, "--no-wait", *OFFSITE)
    run_backup_command(cluster, "create", "db@wednesday", "--no-wait")
    cluster.start_process("worker-0")
    cluster.run_command("backup", "wait", prune["id"])
    wait_for_jobs(cluster)

    snapshots = [backup["snapshot"] for backup in list_backups(cluster)]
    assert snapshots == ["tuesday", "wednesday"]


def test_keep_count_retains_a_cut_after_the_loss_of_a_reused_member(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster)
    create_volumes(cluster, 2, MIB, *GROUP)
    create_backup(cluster, *GROUP, "monday")
    cluster.run_command("snapshot", "create", *GROUP, "tuesday")
    run_backup_command(cluster, "create", "disk-0@tuesday")
    run_backup_command(cluster, "create", *GROUP, "tuesday")
    run_backup_command(cluster, "prune", "disk-0@tuesday")
    run_backup_command(cluster, "prune", "--keep", 1)

    names = {f"{backup['volume']}@{backup['snapshot']}" for backup in list_backups(cluster)}
    expect_true({"disk-0@monday", "disk-1@monday"} <= names, f"no cut is whole: {sorted(names)}")


def test_paused_worker_blocks_no_first_backup(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    start_with_repository(cluster, worker_count=2)
    create_volumes(cluster, 60)
    cluster.run_command("snapshot", "create", "--all", "monday")
    backup = start_program(cluster, BINARY, "--config", cluster.config_path, "backup", "create",
                           "--all", "monday", *OFFSITE)
    worker = cluster.processes["worker-0"]
    while backup.poll() is None:  # Pauses the worker while it writes an entry of the index.
        worker.send_signal(signal.SIGSTOP)
        os.waitpid(worker.pid, os.WUNTRACED)
        paths = [os.readlink(entry.path) for entry in os.scandir(f"/proc/{worker.pid}/fd")]
        if any(path.endswith(".partial") and "/index/" in path
               for path in paths):
            break
        worker.send_signal(signal.SIGCONT)
        time.sleep(0.002)

    try:
        backup.wait(23)  # The paused worker's attempts time out after 15 s.
    except subprocess.TimeoutExpired:
        backup.kill()
    expect_true(backup.wait() == 0, f"worker-1 has not finished: {backup.stderr.read()[-400:]}")
