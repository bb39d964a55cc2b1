"""Backups to a directory: commands, schedules, bad input and catalog restores."""

import json
import random
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from conftest import manage_cluster
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import MIB, Cluster, assert_failure, run_program, wait_until

BLOCK = 4096
SIZE = 8 * MIB + 512  # The last block is partial.


class Repository:
    """A directory that `cluster` knows as a repository, and a volume of the same name."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.name = f"r{random.getrandbits(32):x}"
        self.generator = random.Random(1)
        self.image = bytearray(SIZE)
        directory.mkdir(exist_ok=True)
        self.add_to(cluster)
        cluster.create_attached_volume(self.name, SIZE)

    def add_to(self, cluster: Cluster) -> None:
        cluster.run_command("repository", "add", self.name, f"file://{self.directory}")

    def write_range(self, offset: int, size: int) -> None:
        self.image[offset:offset + size] = self.generator.randbytes(size)
        self.cluster.write_export(self.name, self.image[offset:offset + size], offset)

    def take_snapshot(self, snapshot: str) -> bytes:
        self.cluster.run_command("snapshot", "create", f"{self.name}@{snapshot}")
        return bytes(self.image)

    def try_backup(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_command(
            "backup", *arguments, "--repository", self.name, check=False)

    def run_backup(self, *arguments: object, cluster: Cluster | None = None) -> Any:
        return (cluster or self.cluster).query_json("backup", *arguments, "--repository", self.name)

    def create_backup(self, snapshot: str) -> int:
        """Returns the transferred bytes."""
        return self.run_backup("create", f"{self.name}@{snapshot}")["totals"]["data_bytes"]

    def list_snapshots(self) -> list[str]:
        return [backup["snapshot"] for backup in self.run_backup("list", self.name)]

    def list_files(self, kind: str) -> list[Path]:
        return sorted(self.directory.glob(f"lineages/*/*.{kind}"))

    def assert_restores(self, snapshot: str, expected: bytes,
                        cluster: Cluster | None = None) -> None:
        cluster = cluster or self.cluster
        target = f"restored-{random.getrandbits(32):x}"
        self.run_backup("restore", f"{self.name}@{snapshot}", target, cluster=cluster)
        cluster.run_command("volume", "attach", target, "--gateway", "gateway-0")
        cluster.assert_contents(target, expected)
        cluster.assert_contents(f"{target}@{snapshot}", expected)

    def get_newest_backup(self) -> dict[str, Any]:
        volumes = self.cluster.get_status()["backups"]["volumes"]
        return next((entry for entry in volumes if entry["volume"] == self.name), {})


def assert_job_failure(result: subprocess.CompletedProcess[str], fragment: str) -> None:
    assert result.returncode == 1 and fragment in result.stderr, result.stdout + result.stderr


@pytest.fixture(scope="module")
def source_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """With TLS, so that the worker has only the permissions of its role."""
    with manage_cluster(tmp_path_factory.mktemp("source")) as cluster:
        cluster.start_cluster(capacity="512MiB", tls=True)
        yield cluster
        assert None not in cluster.get_pids().values()


@pytest.fixture
def repository(source_cluster: Cluster, tmp_path: Path) -> Iterator[Repository]:
    repository = Repository(source_cluster, tmp_path / "repository")
    yield repository
    # A cluster has at most 16, and one worker can get every test. A schedule may still use it.
    source_cluster.run_command("repository", "remove", repository.name, check=False)


def test_increments_follow_trims_resizes_and_reverts_into_another_cluster(
        repository, shared_cluster):
    cluster, name = repository.cluster, repository.name
    repository.write_range(0, 3 * MIB)
    repository.write_range(SIZE - 512, 512)
    images = {"full": repository.take_snapshot("full")}
    assert repository.create_backup("full") == 3 * MIB + 512
    assert repository.create_backup("full") == 0

    repository.write_range(BLOCK, 2 * BLOCK)
    with cluster.open_export(name) as handle:
        handle.trim(MIB, MIB)
    repository.image[MIB:2 * MIB] = bytes(MIB)
    images["trimmed"] = repository.take_snapshot("trimmed")
    assert repository.create_backup("trimmed") == 2 * BLOCK

    cluster.run_command("volume", "detach", name)
    cluster.run_command("snapshot", "revert", f"{name}@full")
    cluster.run_command("volume", "resize", name, "--size", 40 * MIB)
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
    repository.image = bytearray(images["full"].ljust(40 * MIB, b"\0"))
    repository.write_range(39 * MIB, BLOCK)
    images["grown"] = repository.take_snapshot("grown")
    assert repository.create_backup("grown") == MIB + 3 * BLOCK
    assert repository.get_newest_backup()["snapshot"] == "grown"

    repository.add_to(shared_cluster)
    listed = repository.run_backup("list", cluster=shared_cluster)
    assert [(backup["snapshot"], backup["size_bytes"]) for backup in listed] == [
        (snapshot, len(image)) for snapshot, image in images.items()]
    assert repository.run_backup("verify", cluster=shared_cluster)["totals"]["backup_count"] == 3
    for snapshot, image in images.items():
        repository.assert_restores(snapshot, image, shared_cluster)
    assert_failure(shared_cluster.run_command(
        "backup", "prune", name, "--keep", 1, "--repository", name, check=False), "only its own")


def test_prune_keeps_what_the_remaining_backups_need(repository):
    images = []
    for index in range(4):
        repository.write_range(index * BLOCK, MIB)
        images.append(repository.take_snapshot(f"s{index}"))
        repository.create_backup(f"s{index}")
    assert repository.run_backup("prune")["totals"]["backup_count"] == 0
    assert repository.run_backup("prune", "--keep", 3)["totals"]["backup_count"] == 1
    repository.run_backup("prune", f"{repository.name}@s3")
    assert repository.list_snapshots() == ["s1", "s2"]
    repository.assert_restores("s1", images[1])
    assert repository.create_backup("s3") == MIB + 3 * BLOCK
    assert_failure(repository.try_backup("prune", "--keep", 0), "only to named volumes")

    for index in range(4):
        repository.cluster.run_command("snapshot", "delete", f"{repository.name}@s{index}")
    repository.cluster.run_command("volume", "detach", repository.name)
    repository.cluster.run_command("volume", "delete", repository.name)
    repository.assert_restores("s3", images[3])
    repository.run_backup("prune", repository.name, "--keep", 0)
    assert repository.list_files("pack") == repository.list_files("manifest") == []


def flip_byte(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


DAMAGES: dict[str, tuple[str, Callable[[Path], object]]] = {
    "missing": ("pack", Path.unlink),
    "truncated": ("pack", lambda path: path.write_bytes(path.read_bytes()[:-1])),
    "corrupt": ("pack", flip_byte),
    "foreign": ("manifest", lambda path: path.write_bytes(b"\xff another program's file" * 9)),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damage_is_reported_and_the_next_backup_is_full(repository, damage):
    name = repository.name
    repository.write_range(0, 2 * MIB)
    repository.take_snapshot("first")
    repository.create_backup("first")
    kind, apply_damage = DAMAGES[damage]
    apply_damage(repository.list_files(kind)[0])

    assert_job_failure(repository.try_backup("restore", f"{name}@first", f"{name}-copy"), damage)
    assert_failure(repository.cluster.run_command("volume", "show", f"{name}-copy", check=False))
    if damage == "corrupt":  # Only reading the data finds it, as the restore has done.
        assert repository.get_newest_backup()["snapshot"] is None
    else:
        assert repository.list_snapshots() == []
        assert damage in repository.try_backup("list").stderr

    repository.write_range(0, BLOCK)
    image = repository.take_snapshot("second")
    assert repository.create_backup("second") == 2 * MIB
    if damage == "foreign":
        assert_job_failure(repository.try_backup("restore", f"{name}@second", "unused"), "--id")
    failure = repository.try_backup("verify", name)
    assert_job_failure(failure, damage)
    repository.run_backup("prune", "--id", failure.stderr.split("backup ")[1].split()[0])
    assert repository.run_backup("verify", name)["totals"]["backup_count"] == 1
    repository.assert_restores("second", image)


def test_other_cluster_restores_the_intact_copy_of_a_snapshot(repository: Repository,
                                                              shared_cluster: Cluster) -> None:
    repository.write_range(0, 2 * MIB)
    image = repository.take_snapshot("first")
    repository.create_backup("first")
    intact_packs = repository.list_files("pack")
    repository.run_backup("create", f"{repository.name}@first", "--full")
    flip_byte(max(set(repository.list_files("pack")) - set(intact_packs)))
    repository.add_to(shared_cluster)
    repository.assert_restores("first", image, shared_cluster)


def test_damage_that_another_cluster_finds_makes_the_next_backup_full(
        repository: Repository, shared_cluster: Cluster) -> None:
    repository.write_range(0, MIB)
    repository.take_snapshot("first")
    repository.create_backup("first")
    flip_byte(repository.list_files("pack")[0])
    repository.add_to(shared_cluster)
    assert_job_failure(shared_cluster.run_command(
        "backup", "verify", "--repository", repository.name, check=False), "corrupt")
    repository.write_range(0, BLOCK)
    image = repository.take_snapshot("second")
    assert repository.create_backup("second") == MIB
    repository.assert_restores("second", image, shared_cluster)


def test_verification_finds_inherited_damage_and_a_lost_manifest(repository):
    name = repository.name

    def back_up_change(snapshot: str) -> int:
        repository.write_range(0, BLOCK)
        repository.take_snapshot(snapshot)
        return repository.create_backup(snapshot)

    repository.write_range(0, MIB)
    assert [back_up_change("a"), back_up_change("b")] == [MIB, BLOCK]
    flip_byte(repository.list_files("pack")[0])
    for snapshot, expected_bytes in (("c", MIB), ("d", BLOCK)):
        assert_job_failure(repository.try_backup("verify", f"{name}@a"), "corrupt")
        assert back_up_change(snapshot) == expected_bytes
    repository.run_backup("prune", "--keep", 2)
    repository.run_backup("verify", name)
    repository.list_files("manifest")[-1].unlink()
    assert_job_failure(repository.try_backup("verify"), "its manifest is missing")
    assert repository.get_newest_backup()["snapshot"] is None


def test_full_or_unmounted_repository_loses_nothing(source_cluster, tmp_path):
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    if run_program("mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", mount_point,
                   check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        repository = Repository(source_cluster, mount_point)
        repository.write_range(0, 2 * MIB)
        first = repository.take_snapshot("first")
        repository.create_backup("first")
        repository.write_range(MIB, 2 * MIB)
        second = repository.take_snapshot("second")
        assert_job_failure(repository.try_backup("create", f"{repository.name}@second"), "No space")
        assert repository.list_snapshots() == ["first"]
        repository.assert_restores("first", first)
        run_program("mount", "-o", "remount,size=8m", mount_point)
        assert repository.create_backup("second") == 2 * MIB
        repository.assert_restores("second", second)
    finally:
        run_program("umount", mount_point)
    assert_job_failure(repository.try_backup("create", f"{repository.name}@second"), "mount it")
    assert_failure(repository.try_backup("list"), "mount it")
    assert list(mount_point.iterdir()) == []


def test_directory_without_a_free_block_can_be_pruned(source_cluster: Cluster,
                                                      tmp_path: Path) -> None:
    if run_program("mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", tmp_path,
                   check=False).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        repository = Repository(source_cluster, tmp_path)
        repository.write_range(0, MIB)
        repository.take_snapshot("first")
        repository.create_backup("first")
        with pytest.raises(OSError, match="No space"):
            (tmp_path / "other-file").write_bytes(bytes(2 * MIB))
        repository.run_backup("prune", repository.name, "--keep", "1")
        assert list(tmp_path.rglob("steadydisk-reserve")), "the prune has deleted the reserve"
        repository.run_backup("prune", f"{repository.name}@first")
        assert repository.list_files("pack") == []
    finally:
        run_program("umount", tmp_path)


def test_added_again_repository_forgets_erased_backups_despite_its_marker(
        repository: Repository) -> None:
    repository.take_snapshot("first")
    repository.create_backup("first")
    repository.run_backup("prune", repository.name)
    shutil.rmtree(repository.directory / "lineages")
    repository.add_to(repository.cluster)
    repository.run_backup("prune", repository.name)


def test_added_again_repository_keeps_the_base_beside_erased_empty_lineages(
        repository: Repository) -> None:
    cluster = repository.cluster
    older_names = [f"{repository.name}-{index}" for index in range(8)]
    live_name = f"{repository.name}-live"
    cluster.run_command("volume", "create", *older_names, "--size", MIB)
    cluster.run_command("snapshot", "create", *(f"{name}@first" for name in older_names))
    repository.run_backup("create", *(f"{name}@first" for name in older_names))
    repository.run_backup("prune", *older_names, "--keep", 0)
    shutil.rmtree(repository.directory / "lineages")
    cluster.run_command("volume", "create", live_name, "--size", MIB)
    for snapshot in ("first", "second"):
        cluster.run_command("snapshot", "create", f"{live_name}@{snapshot}")
        repository.run_backup("create", f"{live_name}@{snapshot}")
        repository.add_to(cluster)
    assert repository.run_backup("list", live_name)[-1]["is_incremental"]


def test_added_again_repository_prunes_the_backups_of_a_deleted_volume(
        repository: Repository) -> None:
    cluster, name = repository.cluster, repository.name
    repository.take_snapshot("first")
    repository.create_backup("first")
    cluster.run_command("snapshot", "delete", f"{name}@first")
    cluster.run_command("volume", "detach", name)
    cluster.run_command("volume", "delete", name)
    cluster.run_command("repository", "remove", name)
    repository.add_to(cluster)
    repository.run_backup("prune", f"{name}@first")
    assert repository.list_snapshots() == []

    # The empty lineage does not make the name ambiguous.
    cluster.run_command("volume", "create", name, "--size", MIB)
    repository.take_snapshot("second")
    repository.create_backup("second")
    assert repository.run_backup("prune", f"{name}@second")["totals"]["backup_count"] == 1


def test_bad_arguments_change_nothing(repository, tmp_path):
    cluster, name = repository.cluster, repository.name
    for arguments, fragment in [
            (["other", "/relative"], "neither file:///PATH"),
            (["other", f"file://{tmp_path}/absent"], "cannot open the directory"),
            (["other", f"file://{repository.directory}"], "already exists"),
            ([name, f"file://{tmp_path}"], "already exists"),
            (["../other", f"file://{tmp_path}"], "name"),
            (["other", f"file://{tmp_path}", "--lock", "1d"], "no endpoint, region or object lock"),
            (["other", "s3://bucket"], "needs an endpoint"),
            (["other", "s3://key:secret@bucket"], "must not contain credentials"),
            (["other", "s3://bucket", "--endpoint", "unused"], "other.toml")]:
        assert_failure(cluster.run_command("repository", "add", *arguments, check=False), fragment)
    assert "other" not in [entry["name"] for entry in cluster.query_json("repository", "list")]

    repository.write_range(0, MIB)
    repository.take_snapshot("first")
    repository.create_backup("first")
    repository.write_range(0, BLOCK)
    assert_failure(repository.try_backup("create", f"{name}@absent"), "does not exist")
    assert_failure(repository.try_backup("create", "--all", "absent"), "no selected volume")
    assert_failure(repository.try_backup("prune", f"{name}@"), "invalid name")
    assert_failure(repository.try_backup("prune", f"{name}@absent"), "no such backup")
    assert_failure(repository.try_backup("restore", f"{name}@first", name), "already exists")
    assert_job_failure(repository.try_backup("restore", f"{name}@absent", "new"), "no backup of")
    assert_job_failure(repository.try_backup("verify", f"{name}@absent"), "no backup of")
    assert_failure(cluster.run_command("snapshot", "schedule", "set", "s", "--all", "--every", "1h",
                                       "--keep", 1, "--repository", "absent", check=False),
                   "repository 'absent' does not exist")
    cluster.assert_contents(name, bytes(repository.image))

    cluster.run_command("repository", "remove", name)
    assert_failure(repository.try_backup("list"), "does not exist")
    repository.add_to(cluster)
    assert repository.list_snapshots() == ["first"]


def test_reused_snapshot_name_needs_an_id(repository):
    name = repository.name
    images = []
    for _ in range(2):
        repository.write_range(0, MIB)
        images.append(repository.take_snapshot("daily"))
        repository.create_backup("daily")
        repository.cluster.run_command("snapshot", "delete", f"{name}@daily")
    assert_job_failure(repository.try_backup("restore", f"{name}@daily", f"{name}-copy"), "--id")
    assert_job_failure(repository.try_backup("prune", f"{name}@daily"), "--id")
    older_id = repository.run_backup("list")[0]["id"]
    repository.run_backup("restore", f"{name}@daily", f"{name}-copy", "--id", older_id)
    repository.cluster.run_command("volume", "attach", f"{name}-copy", "--gateway", "gateway-0")
    repository.cluster.assert_contents(f"{name}-copy", images[0])

    repository.cluster.run_command("volume", "detach", name)
    repository.cluster.run_command("volume", "delete", name)
    repository.cluster.run_command("volume", "create", name, "--size", MIB)
    repository.take_snapshot("daily")
    repository.create_backup("daily")
    assert_failure(repository.try_backup("prune", f"{name}@daily"), "--id")
    assert_failure(repository.try_backup("prune", name, "--keep", 0), "--id")
    assert repository.list_snapshots() == ["daily"] * 3


def test_waiting_job_holds_its_snapshot_until_it_is_cancelled(repository):
    cluster, name = repository.cluster, repository.name
    repository.take_snapshot("first")
    cluster.kill_processes("worker-0")
    try:
        batch_id = repository.run_backup("create", f"{name}@first", "--no-wait")["id"]
        assert [job["batch_id"] for job in cluster.query_json("backup", "jobs")] == [batch_id]
        assert_failure(cluster.run_command("snapshot", "delete", f"{name}@first", check=False),
                       "an unfinished backup")
        assert_failure(cluster.run_command("repository", "remove", name, check=False), batch_id)
        assert_failure(repository.try_backup("list"), "no worker is connected")
        cluster.run_command("backup", "cancel", batch_id)
        result = cluster.run_command("backup", "wait", batch_id, "--json", check=False)
        assert_job_failure(result, "cancelled")
        assert json.loads(result.stdout)["failed_count"] == 1
        cluster.run_command("snapshot", "delete", f"{name}@first")
    finally:
        cluster.start_process("worker-0")


def test_schedule_keeps_its_base_through_an_outage_and_prunes_only_its_own_backups(repository):
    cluster, name = repository.cluster, repository.name

    def list_local_snapshots() -> list[str]:
        return [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", name)]

    repository.write_range(0, 2 * MIB)
    repository.take_snapshot("manual")
    repository.create_backup("manual")
    cluster.run_command("snapshot", "schedule", "set", name, "--volume", name, "--every", "1s",
                        "--keep", 1, "--repository", name, "--keep-backups", 2)
    try:
        assert_failure(cluster.run_command("repository", "remove", name, check=False), "uses")
        wait_until(lambda: len(repository.list_snapshots()) > 1, "a scheduled backup exists")
        oldest = repository.list_snapshots()[1]
        wait_until(lambda: oldest not in repository.list_snapshots(), "it is pruned")

        # Without the marker each attempt fails at its start, and those in flight still finish.
        marker = repository.directory / "steadydisk-repository"
        shutil.move(marker, repository.directory.parent)
        seen_snapshots: set[str] = set()

        def have_runs_passed() -> bool:
            seen_snapshots.update(list_local_snapshots())
            return len(seen_snapshots) >= 9
        wait_until(have_runs_passed, "several runs have passed")
        wait_until(lambda: "mount it" in (cluster.get_status()["backups"]["last_error"] or ""),
                   "the status has the error")
        newest = repository.get_newest_backup()
        assert newest["is_overdue"]
        assert "1 overdue" in cluster.run_command("status").stdout
        assert newest["snapshot"] in list_local_snapshots()
        wait_until(lambda: len(list_local_snapshots()) == 3, "no replaced job holds a snapshot")
        shutil.move(repository.directory.parent / marker.name, marker)
        wait_until(lambda: newest["snapshot"] not in list_local_snapshots(), "the base is replaced")
    finally:
        cluster.run_command("snapshot", "schedule", "delete", name)
    wait_until(lambda: not cluster.query_json("backup", "jobs"), "the jobs have ended")
    assert len(repository.list_files("pack")) == 1  # No backup was full again.
    snapshots = repository.list_snapshots()
    assert snapshots[0] == "manual" and len(snapshots) >= 3
    repository.assert_restores(snapshots[-1], bytes(repository.image))


def test_manual_backup_of_a_scheduled_snapshot_outlives_the_schedules_own(
        repository: Repository) -> None:
    cluster, name = repository.cluster, repository.name

    def set_schedule() -> None:
        cluster.run_command("snapshot", "schedule", "set", name, "--volume", name, "--every",
                            "1s", "--keep", 99, "--repository", name, "--keep-backups", 1)

    repository.write_range(0, MIB)
    set_schedule()
    try:
        wait_until(lambda: repository.get_newest_backup().get("snapshot"), "a backup exists")
        cluster.run_command("snapshot", "schedule", "delete", name)
        wait_until(lambda: not cluster.query_json("backup", "jobs"), "the jobs have ended")
        snapshot = repository.get_newest_backup()["snapshot"]
        assert repository.create_backup(snapshot) == 0
        set_schedule()
        wait_until(lambda: repository.get_newest_backup()["snapshot"] != snapshot,
                   "a later backup exists")
        later_snapshot = repository.get_newest_backup()["snapshot"]
        wait_until(lambda: later_snapshot not in repository.list_snapshots(), "it is pruned")
    finally:
        cluster.run_command("snapshot", "schedule", "delete", name, check=False)
    wait_until(lambda: not cluster.query_json("backup", "jobs"), "the jobs have ended")
    repository.assert_restores(snapshot, bytes(repository.image))


def test_consistency_group_is_visible_and_restored_as_one_cut(repository, shared_cluster):
    cluster, group = repository.cluster, repository.name
    volumes = [f"{group}-data", f"{group}-log"]
    cluster.run_command("volume", "create", *volumes, "--size", MIB, "--consistency-group", group)
    cluster.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")
    images = {}
    for snapshot in ("first", "second"):
        for volume in volumes:
            images[volume] = repository.generator.randbytes(MIB)
            cluster.write_export(volume, images[volume])
        cluster.run_command("snapshot", "create", "--consistency-group", group, snapshot)
        assert repository.run_backup(
            "create", "--consistency-group", group, snapshot)["job_count"] == 1
    repository.run_backup("prune", "--keep", 1)
    repository.run_backup("prune")
    (commit,) = (repository.directory / "groups").iterdir()

    repository.add_to(shared_cluster)
    repository.run_backup("restore", "--all", "second", cluster=shared_cluster)
    shared_cluster.run_command("snapshot", "revert", "--consistency-group", group, "second")
    shared_cluster.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")
    for volume in volumes:
        shared_cluster.assert_contents(volume, images[volume])

    commit.unlink()
    assert repository.run_backup("list") == []
    assert_job_failure(repository.try_backup("verify", volumes[0]), "is not committed")
    repository.run_backup("create", "--consistency-group", group, "second")
    assert [backup["volume"] for backup in repository.run_backup("list")] == volumes

    cluster.run_command("snapshot", "delete", f"{volumes[1]}@first")
    assert_failure(repository.try_backup("create", "--consistency-group", group, "first"),
                   f"'{volumes[1]}' of consistency group")


def test_group_recovers_from_lost_bases_and_its_partial_restore_fails(
        repository: Repository, shared_cluster: Cluster) -> None:
    cluster, group = repository.cluster, repository.name
    volumes = [f"{group}-{index}" for index in range(11)]  # More than a job has attempts.
    cluster.run_command("volume", "create", *volumes, "--size", MIB, "--consistency-group", group)
    for snapshot in ("first", "second"):
        for path in repository.list_files("manifest"):
            path.write_bytes(b"corrupt")
        cluster.run_command("snapshot", "create", "--consistency-group", group, snapshot)
        repository.run_backup("create", "--consistency-group", group, snapshot)
    for path in repository.list_files("manifest"):
        if path.read_bytes() == b"corrupt":
            path.unlink()
    removed_id = repository.run_backup("list", volumes[0])[0]["id"]
    shutil.rmtree(repository.directory / "lineages" / removed_id.split("/")[0])

    repository.add_to(shared_cluster)
    assert_job_failure(shared_cluster.run_command(
        "backup", "restore", "--all", "second", "--repository", group, check=False),
        "has 10 of its 11 volumes")


def test_catalog_restore_pauses_pruning_and_reissues_no_job_number(cluster, tmp_path):
    repository = Repository(cluster, tmp_path / "repository")
    images = {}

    def back_up_change(snapshot: str) -> None:
        repository.write_range(len(images) * BLOCK, BLOCK)
        images[snapshot] = repository.take_snapshot(snapshot)
        repository.create_backup(snapshot)

    back_up_change("before")
    catalog_path = back_up_catalog(cluster)
    # Each leadership skips ids, so the lost catalog's numbers exceed the restored one's.
    for index in range(8):
        cluster.signal_process("manager-0", signal.SIGTERM)
        wait_until(lambda: cluster.get_pids()["manager-0"] is None, "the manager has stopped")
        cluster.start_process("manager-0")
        cluster.run_command("tenant", "set", f"t{index}")
    back_up_change("lost")
    objects = {path: path.read_bytes() for path in repository.directory.glob("lineages/*/*")}
    restore_catalog(cluster, catalog_path)
    wait_until(lambda: "paused" in cluster.run_command("repository", "list", check=False).stdout,
               "the catalog has been merged")
    cluster.wait_until_healthy()

    back_up_change("after")
    assert {path: path.read_bytes() for path in objects} == objects
    assert_job_failure(repository.try_backup("prune", "--keep", 1), "resume-pruning")
    assert repository.list_snapshots() == list(images)
    for snapshot, image in images.items():
        repository.assert_restores(snapshot, image)
    cluster.run_command("repository", "resume-pruning", repository.name)
    repository.run_backup("prune", "--keep", 1)
    assert repository.list_snapshots() == ["after"]
    repository.assert_restores("after", images["after"])
