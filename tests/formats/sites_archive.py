"""Writes two stored sites and their repository: python3 -m formats.sites_archive OUTPUT_FILE.

The site `first` backs up a consistency group, which the site `second` follows as a standby.
`second` also backs up an encrypted volume. Both clusters are killed. The expected contents come
from a model of the requests.
"""

import contextlib
import json
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from formats.archive import (Workload, describe_catalog, remove_generated_files,
                             run_archive_command, save_images)
from support.cluster import MIB, Cluster, wait_until

# The catalogs store this path.
REPOSITORY_DIRECTORY = Path("/var/tmp/steadydisk-stored-repository")
OFFSITE = ("--repository", "offsite")
GROUP = ("--consistency-group", "database")
GROUP_VOLUMES = ("data", "log")


@contextlib.contextmanager
def manage_repository_directory() -> Iterator[None]:
    shutil.rmtree(REPOSITORY_DIRECTORY, ignore_errors=True)
    REPOSITORY_DIRECTORY.mkdir()
    try:
        yield
    finally:
        shutil.rmtree(REPOSITORY_DIRECTORY)


def list_backups(cluster: Cluster) -> list[dict[str, Any]]:
    return sorted(cluster.query_json("backup", "list", *OFFSITE), key=lambda backup: backup["id"])


def wait_for_recovery_point(cluster: Cluster, snapshot: str) -> None:
    wait_until(lambda: [standby["source_snapshot"] for standby in cluster.query_json(
        "standby", "status", *GROUP)] == [snapshot], f"the recovery point is {snapshot}")


def back_up_changes(workload: Workload, snapshot: str, request_count: int, *volumes: str) -> None:
    for volume in volumes:
        workload.change_volume(volume, request_count)
    workload.create_snapshots(snapshot, *volumes)
    workload.cluster.run_command(
        "backup", "create", *(f"{volume}@{snapshot}" for volume in volumes), *OFFSITE)


def run_workloads(first: Workload, second: Workload) -> None:
    first.create_volume("data", 2 * MIB, "--stripe-size", "64K", *GROUP)
    first.create_volume("log", MIB, *GROUP)
    back_up_changes(first, "pruned", 40, *GROUP_VOLUMES)
    second.cluster.run_command("standby", "create", *GROUP, *OFFSITE, "--max-lag", "20s")
    first.trim_volume("data", MIB // 2, MIB // 2)
    back_up_changes(first, "monday", 10, *GROUP_VOLUMES)
    wait_for_recovery_point(second.cluster, "monday")
    # The remaining backups inherit packs of the pruned one.
    first.cluster.run_command("backup", "prune", "data@pruned", "log@pruned", *OFFSITE)

    # Ciphertext does not compress, so this volume has few writes.
    second.create_volume("secret", MIB, "--stripe-size", "64K")
    back_up_changes(second, "monday", 10, "secret")
    second.cluster.run_command("key", "rotate")
    back_up_changes(second, "tuesday", 3, "secret")
    second.change_volume("secret", 3)

    # The standby has not imported the last backup.
    second.cluster.kill_processes("worker-0")
    back_up_changes(first, "tuesday", 10, *GROUP_VOLUMES)
    for volume in GROUP_VOLUMES:
        first.change_volume(volume, 10)


def write_sites(contents: Path) -> None:
    workloads = {name: Workload(Cluster(contents / name)) for name in ("first", "second")}
    with contextlib.ExitStack() as stack:
        stack.enter_context(manage_repository_directory())
        for name, workload in workloads.items():
            cluster = workload.cluster
            cluster.start_cluster(nodes=3, capacity="48MiB", is_encrypted=name == "second")
            stack.callback(remove_generated_files, cluster)
            stack.callback(cluster.stop_cluster)
            cluster.run_command("repository", "add", "offsite", f"file://{REPOSITORY_DIRECTORY}")
        run_workloads(**workloads)
        (contents / "backups.json").write_text(
            json.dumps(list_backups(workloads["first"].cluster), indent=2))
        for name, workload in workloads.items():
            cluster = workload.cluster
            (contents / f"{name}.json").write_text(json.dumps(describe_catalog(cluster), indent=2))
            save_images(contents / f"{name}-expected", workload.images)
            cluster.kill_processes(*(name for name, pid in cluster.get_pids().items() if pid))
        shutil.copytree(REPOSITORY_DIRECTORY, contents / "repository")


if __name__ == "__main__":
    run_archive_command(__doc__, write_sites)
