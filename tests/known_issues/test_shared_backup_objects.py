"""Objects that several backup jobs share."""

import os
import signal
import subprocess
import time

from known_issues.backup_steps import (
    GROUP, OFFSITE, create_backup, list_backups, run_backup_command, start_with_repository)
from known_issues.expectations import expect_true, fails_sometimes
from known_issues.steps import create_volumes, start_program
from support.cluster import BINARY, MIB
from support.process_cluster import ProcessCluster


@fails_sometimes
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


@fails_sometimes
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
