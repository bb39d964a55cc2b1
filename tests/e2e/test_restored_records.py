"""What the records of a restored catalog may do, and restores of large catalogs."""

import concurrent.futures
import os
from pathlib import Path

import pytest

from support.catalog_backup import back_up_catalog
from support.cluster import MIB, Cluster, wait_until

OFFSITE = ("--repository", "offsite")


@pytest.fixture
def source(cluster: Cluster, tmp_path: Path) -> Cluster:
    """Has the repository `offsite`, and the backup db@first in it."""
    (tmp_path / "offsite").mkdir()
    cluster.run_command("repository", "add", "offsite", f"file://{tmp_path}/offsite")
    cluster.create_attached_volume("db", 4 * MIB)
    cluster.write_export("db", os.urandom(4 * MIB))
    create_backup(cluster, "first")
    return cluster


def create_backup(cluster: Cluster, snapshot: str) -> None:
    cluster.run_command("snapshot", "create", f"db@{snapshot}")
    cluster.run_command("backup", "create", f"db@{snapshot}", *OFFSITE)


def restore_marked_catalog(cluster: Cluster, backup_path: Path) -> None:
    cluster.run_command("catalog", "restore", backup_path)
    wait_until(lambda: cluster.run_command("volume", "list", check=False).returncode == 0,
               "the catalog is merged")


def repeat_job_after_restore(cluster: Cluster, *command: object) -> str:
    """Restores a catalog in which the finished `command` is queued. Returns its batch's errors."""
    cluster.kill_processes("worker-0")
    batch_id = cluster.query_json("backup", *command, "--no-wait", *OFFSITE)["id"]
    backup_path = back_up_catalog(cluster)
    cluster.start_process("worker-0")
    cluster.run_command("backup", "wait", batch_id)
    create_backup(cluster, "second")
    cluster.kill_processes("worker-0")
    restore_marked_catalog(cluster, backup_path)
    # `backup wait` returns for the failed batch even if its job is still queued.
    assert not cluster.query_json("backup", "jobs")
    cluster.run_command("repository", "resume-pruning", "offsite")
    cluster.start_process("worker-0")
    wait_until(lambda: cluster.get_status()["backups"]["workers"], "the worker is connected")
    return cluster.run_command("backup", "wait", batch_id, check=False).stderr


def test_finished_prune_is_not_repeated(source: Cluster) -> None:
    errors = repeat_job_after_restore(source, "prune", "db", "--keep", 1)
    backups = source.query_json("backup", "list", "db", *OFFSITE)
    assert [backup["snapshot"] for backup in backups] == ["first", "second"]
    assert "a catalog restore has ended" in errors


def test_finished_restore_is_not_repeated(source: Cluster) -> None:
    errors = repeat_job_after_restore(source, "restore", "db@first", "ledger")
    assert "ledger" not in [volume["name"] for volume in source.query_json("volume", "list")]
    assert "a catalog restore has ended" in errors


@pytest.mark.parametrize("has_damage_mark", [True, False])
def test_backup_inherits_no_damage_that_a_lost_catalog_knew(source: Cluster, tmp_path: Path,
                                                            has_damage_mark: bool) -> None:
    backup_path = back_up_catalog(source)
    pack_path, = tmp_path.glob("offsite/lineages/*/*.pack")
    pack = bytearray(pack_path.read_bytes())
    pack[100_000] ^= 1
    pack_path.write_bytes(pack)
    assert source.run_command("backup", "verify", "db", *OFFSITE, check=False).returncode == 1
    if not has_damage_mark:  # A worker of release 0.3.0 writes none.
        mark_path, = tmp_path.glob("offsite/backups/*/damaged-*")
        mark_path.unlink()
    restore_marked_catalog(source, backup_path)
    wait_until(lambda: source.get_status()["backups"]["workers"], "the worker is connected")
    for snapshot in ("second", "third"):
        create_backup(source, snapshot)
        source.run_command("backup", "verify", f"db@{snapshot}", *OFFSITE)
    backups = source.query_json("backup", "list", "db", *OFFSITE)
    assert [backup["is_incremental"] for backup in backups[-2:]] == [False, True]


def test_restore_ends_although_a_gateway_exports_many_snapshots(make_cluster) -> None:
    cluster = make_cluster()
    cluster.start_cluster(capacity="512MiB")
    volumes = [f"disk-{index}" for index in range(30)]
    cluster.run_command("volume", "create", *volumes, "--size", MIB)
    with concurrent.futures.ThreadPoolExecutor(10) as executor:
        list(executor.map(lambda volume: cluster.run_command(
            "snapshot", "create", *(f"{volume}@s{index}" for index in range(1000))), volumes))
    cluster.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")
    restore_marked_catalog(cluster, back_up_catalog(cluster))
    assert len(cluster.query_json("snapshot", "list", volumes[-1])) == 1000
