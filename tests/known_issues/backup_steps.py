"""Steps that the tests of backups and standbys share. Their repository is named "offsite"."""

import os
import subprocess
from pathlib import Path
from typing import Any

from support.cluster import MIB, Cluster, wait_until
from support.process_cluster import ProcessCluster

OFFSITE = ("--repository", "offsite")
GROUP = ("--consistency-group", "db")


def start_backup_cluster(cluster: ProcessCluster, worker_count: int = 1, **options: Any) -> None:
    cluster.start_cluster(nodes=3, **options)
    for index in range(worker_count):
        cluster.settings[f"worker-{index}"] = {
            "managers": cluster.manager_addresses,
            "credentials_directory": cluster.directory / "repositories"}
        cluster.start_process(f"worker-{index}")
    wait_for_workers(cluster, worker_count)


def wait_for_workers(cluster: Cluster, worker_count: int = 1) -> None:
    wait_until(lambda: len(cluster.get_status()["backups"]["workers"]) == worker_count,
               f"the manager has {worker_count=}")


def add_directory_repository(cluster: Cluster, path: Path, name: str = "offsite") -> Path:
    path.mkdir(exist_ok=True)
    cluster.run_command("repository", "add", name, f"file://{path}")
    return path


def create_database(cluster: Cluster, size_bytes: int = MIB) -> bytes:
    """Returns the contents of the attached volume "db"."""
    cluster.create_attached_volume("db", size_bytes)
    cluster.write_export("db", contents := os.urandom(size_bytes))
    return contents


def run_backup_command(cluster: Cluster, *arguments: object,
                       check: bool = True) -> subprocess.CompletedProcess[str]:
    return cluster.run_command("backup", *arguments, *OFFSITE, check=check)


def create_backup(cluster: Cluster, *selection: str,
                  check: bool = True) -> subprocess.CompletedProcess[str]:
    """Creates the snapshots of `selection` too."""
    cluster.run_command("snapshot", "create", *selection)
    return run_backup_command(cluster, "create", *selection, check=check)


def list_backups(cluster: Cluster, *selection: str) -> Any:
    return cluster.query_json("backup", "list", *selection, *OFFSITE)


def list_jobs(cluster: Cluster) -> Any:
    return cluster.query_json("backup", "jobs")


def set_backup_schedule(cluster: Cluster, interval: str, backup_count: int = 1) -> None:
    cluster.run_command("snapshot", "schedule", "set", "frequent", "--all", "--every", interval,
                        "--keep", 2, *OFFSITE, "--keep-backups", backup_count)


def delete_volumes(cluster: Cluster, *names: str) -> None:
    """Deletes their snapshots too."""
    for name in names:
        for snapshot in cluster.query_json("snapshot", "list", name):
            cluster.run_command("snapshot", "delete", f"{name}@{snapshot['name']}")
    cluster.run_command("volume", "delete", *names)


def start_with_repository(cluster: ProcessCluster, **options: object) -> Path:
    start_backup_cluster(cluster, **options)
    return add_directory_repository(cluster, cluster.directory / "repository")


def wait_for_jobs(cluster: ProcessCluster) -> None:
    wait_until(lambda: not list_jobs(cluster), "every backup job has ended")
