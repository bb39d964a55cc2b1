"""Standby volumes, which follow another cluster's backups."""

import contextlib
import os
import random
import re
import shutil
import time
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from conftest import manage_cluster
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import (BINARY, MIB, OLD_BINARY, REPOSITORY, Cluster, assert_failure,
                             run_program, wait_until)
from support.tls import TlsCluster

BLOCK = 4096
OFFSITE = ("--repository", "offsite")

# The stores of two sites take 4 GiB, in each worker that runs one of these tests.
pytestmark = pytest.mark.xdist_group("standby")


class Sites:
    """The clusters `a` and `b`, which share the repository "offsite"."""

    def __init__(self, directory: Path, a: Cluster, b: Cluster, is_encrypted: bool = False) -> None:
        self.directory = directory
        self.a, self.b = a, b
        (directory / "offsite").mkdir()
        for name, cluster in (("a", a), ("b", b)):
            cluster.start_cluster(capacity="512MiB", tls=cluster is a, is_encrypted=is_encrypted)
            cluster.run_command("repository", "add", "offsite", f"file://{directory}/offsite")
            (directory / f"{name}.toml").write_text(cluster.config_path.read_text())

    def exchange_key_files(self) -> None:
        for source, target in ((self.a, self.b), (self.b, self.a)):
            for path in source.directory.glob("keys/*"):
                if not (target.directory / "keys" / path.name).exists():
                    shutil.copy(path, target.directory / "keys")

    def run_manual_section(self, heading: str) -> None:
        page = (REPOSITORY / "docs/operations/standby.md").read_text()
        section = page.split(f"## {heading}\n")[1]
        run_program("bash", "-euo", "pipefail", "-c", section.split("```")[1], cwd=self.directory,
                    environment={"PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"})

    def create_backup(self, snapshot: str, *volumes: str) -> None:
        names = [f"{volume}@{snapshot}" for volume in volumes]
        self.a.run_command("snapshot", "create", *names)
        self.a.run_command("backup", "create", *names, *OFFSITE)

    def create_standby(self, *selection: str) -> None:
        self.b.run_command("standby", "create", *selection, *OFFSITE, "--max-lag", "2s")

    def get_standby(self, volume: str) -> dict[str, Any]:
        standby, = self.b.query_json("standby", "status", volume)
        return dict(standby)

    def wait_for_snapshot(self, volume: str, snapshot: str) -> None:
        wait_until(lambda: self.get_standby(volume)["source_snapshot"] == snapshot,
                   f"the recovery point is {snapshot}")


def list_imported_sizes(cluster: Cluster, volume: str) -> list[int]:
    log = (cluster.directory / "logs/worker-0.log").read_text()
    return list(map(int, re.findall(rf"standby of {volume} .*succeeded .*data_bytes=(\d+)", log)))


def list_snapshots(cluster: Cluster, volume: str) -> list[str]:
    return [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", volume)]


@pytest.fixture(scope="module")
def sites(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Sites]:
    directory = tmp_path_factory.mktemp("sites")
    with manage_cluster(directory / "a") as a, manage_cluster(directory / "b") as b:
        yield Sites(directory, a, b)
        assert None not in [*a.get_pids().values(), *b.get_pids().values()]


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_manual_survives_the_loss_of_a_site_and_fails_back_incrementally(
        request, make_cluster, tmp_path, is_encrypted):
    sites = (Sites(tmp_path, make_cluster("a"), make_cluster("b"), is_encrypted) if is_encrypted
             else request.getfixturevalue("sites"))
    sites.exchange_key_files()
    volumes = ["db-data", "db-log"]
    image = bytearray(random.randbytes(4 * MIB))

    def write_block(cluster: Cluster, index: int) -> bytes:
        """Returns the new contents of each volume."""
        data = random.randbytes(BLOCK)
        for volume in volumes:
            cluster.write_export(volume, data, index * BLOCK)
        return bytes(image[:index * BLOCK] + data + image[(index + 1) * BLOCK:])

    sites.a.run_command(
        "volume", "create", *volumes, "--size", len(image), "--consistency-group", "db")
    sites.a.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")
    for volume in volumes:
        sites.a.write_export(volume, image)
    sites.run_manual_section("Set it up")
    sites.a.kill_processes("worker-0", "manager-0")
    unsent_image = write_block(sites.a, 1)
    sites.a.stop_cluster()

    sites.run_manual_section("The first site is lost")
    for volume in volumes:
        sites.b.assert_contents(volume, image)
    image[:] = write_block(sites.b, 2)
    if is_encrypted:
        assert sites.b.query_json("key", "rotate")["encrypted_volume_count"] == len(volumes)
        sites.exchange_key_files()
    sites.a.resume_cluster()
    sites.run_manual_section("The first site returns")
    demotion, = (snapshot for snapshot in sites.a.query_json("snapshot", "list", "db-log")
                 if snapshot["is_protected"])
    image[:] = write_block(sites.b, 3)
    sites.run_manual_section("Switch back")
    for volume in volumes:
        sites.a.assert_contents(volume, image)
        sites.a.assert_contents(f"{volume}@{demotion['name']}", unsent_image)
    assert sum(list_imported_sizes(sites.a, "db-data")) == 2 * len(volumes) * BLOCK

    image[:] = write_block(sites.a, 4)
    for cluster in (sites.a, sites.b):
        cluster.run_command("snapshot", "schedule", "delete", "rpo")
    sites.create_backup("again", *volumes)
    sites.wait_for_snapshot("db-log", "again")
    sites.b.run_command("volume", "attach", "db-log@again", "--gateway", "gateway-0")
    sites.b.assert_contents("db-log@again", image)


def test_standby_refuses_changes_and_follows_resizes_and_gaps(sites):
    a, b = sites.a, sites.b
    image = bytearray(random.randbytes(2 * MIB + 512))
    a.create_attached_volume("disk", len(image))
    a.write_export("disk", image)
    assert_failure(b.run_command("standby", "create", "disk", *OFFSITE, check=False), "no backup")
    assert_failure(b.run_command("standby", "promote", "disk", check=False), "no recovery point")
    b.run_command("standby", "remove", "disk")
    sites.create_backup("first", "disk")
    sites.create_standby("disk")
    for command in ["volume attach disk --gateway gateway-0", "volume delete disk",
                    "volume resize disk --size 1G", "snapshot create disk@own",
                    "snapshot revert disk@first", "snapshot delete disk@first --force",
                    "standby demote disk --repository offsite", "repository remove offsite",
                    "backup restore disk@first disk --repository offsite"]:
        assert_failure(b.run_command(*command.split(), check=False), "standby")
    assert_failure(a.run_command("standby", "demote", "disk", *OFFSITE, check=False), "detach it")
    assert_failure(a.run_command("standby", "create", "disk", *OFFSITE, check=False), "exists")
    b.run_command("snapshot", "create", "--all", "skipped")
    assert list_snapshots(b, "disk") == ["first"]

    def trim_block(index: int) -> None:
        with a.open_export("disk") as handle:
            handle.trim(BLOCK, index * BLOCK)
        image[index * BLOCK:(index + 1) * BLOCK] = bytes(BLOCK)

    def assert_catches_up(snapshot: str) -> None:
        b.start_process("worker-0")
        sites.wait_for_snapshot("disk", snapshot)
        b.run_command("volume", "attach", f"disk@{snapshot}", "--gateway", "gateway-0")
        b.assert_contents(f"disk@{snapshot}", image)
        b.run_command("volume", "detach", f"disk@{snapshot}", "--force")

    b.kill_processes("worker-0")
    trim_block(0)
    sites.create_backup("trimmed", "disk")
    a.run_command("volume", "resize", "disk", "--size", 8 * MIB)
    a.write_export("disk", b"x" * BLOCK, 8 * MIB - BLOCK)
    image[:] = image.ljust(8 * MIB - BLOCK, b"\0") + b"x" * BLOCK
    sites.create_backup("grown", "disk")
    wait_until(lambda: sites.get_standby("disk")["is_overdue"], "the standby is overdue")
    assert_catches_up("grown")
    assert list_imported_sizes(b, "disk")[1:] == [BLOCK]

    b.kill_processes("worker-0")
    trim_block(1)
    sites.create_backup("pruned", "disk")
    sites.create_backup("last", "disk")
    a.run_command("backup", "prune", "disk", "--keep", 1, *OFFSITE)
    assert_catches_up("last")

    trim_block(2)  # A full backup has no record of it.
    a.run_command("snapshot", "create", "disk@full")
    a.run_command("backup", "create", "disk@full", "--full", *OFFSITE)
    assert_catches_up("full")
    wait_until(lambda: list_snapshots(b, "disk") == ["full"], "the older snapshots are deleted")


def test_late_backup_of_an_older_snapshot_moves_no_standby_back(sites):
    sites.a.run_command("volume", "create", "late", "witness", "--size", MIB)
    sites.a.run_command("snapshot", "create", "late@old")
    sites.create_backup("new", "late", "witness")
    sites.create_standby("late", "witness")
    sites.a.run_command("backup", "create", "late@old", *OFFSITE)
    for snapshot in ("first", "second"):
        sites.create_backup(snapshot, "witness")
        sites.wait_for_snapshot("witness", snapshot)
    assert_failure(sites.b.run_command(
        "standby", "promote", "late", "--at", "old", "--no-wait", check=False), "at snapshot 'new'")


def test_group_keeps_its_cut_until_every_member_has_the_next(sites):
    a, b = sites.a, sites.b
    volumes, group = ["pair-0", "pair-1"], ("--consistency-group", "pair")
    a.run_command("volume", "create", *volumes, "--size", MIB, *group)
    a.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")

    def back_up_contents(snapshot: str) -> None:
        for volume in volumes:
            a.write_export(volume, snapshot.encode() * MIB)
        sites.create_backup(snapshot, *volumes)

    def wait_for_error(fragment: str) -> None:
        wait_until(lambda: fragment in (sites.get_standby("pair-0")["last_error"] or ""), fragment)

    back_up_contents("a")
    sites.create_backup("partial", "pair-0")
    sites.create_standby(*group)
    b.kill_processes("worker-0")
    back_up_contents("b")
    lineage = a.query_json("backup", "list", "pair-1@b", *OFFSITE)[0]["id"].split("/")[0]
    pack = max((sites.directory / "offsite/lineages" / lineage).glob("*.pack"))
    pack.write_bytes(b"damage" + pack.read_bytes()[6:])
    b.start_process("worker-0")
    wait_for_error("corrupt")
    assert list_snapshots(b, "pair-0") == ["a", "b"]
    a.run_command("volume", "create", "pair-2", "--size", MIB, *group)
    sites.create_backup("c", *volumes, "pair-2")
    wait_for_error("has 3 volumes")

    assert_failure(b.run_command("standby", "promote", "pair-0", check=False), *group)
    assert b.query_json("standby", "promote", *group)[0]["snapshot"] == "a"
    b.run_command("volume", "attach", *volumes, "--gateway", "gateway-0")
    for volume in volumes:
        b.assert_contents(volume, b"a" * MIB)


def back_up_marker(cluster: Cluster, volume: str, snapshot: str, marker: bytes) -> None:
    cluster.write_export(volume, marker * MIB)
    cluster.run_command("snapshot", "create", f"{volume}@{snapshot}")
    cluster.run_command("backup", "create", f"{volume}@{snapshot}", *OFFSITE)


def promote_and_attach(cluster: Cluster, volume: str, *options: str) -> None:
    cluster.run_command("standby", "promote", volume, *options)
    cluster.run_command("volume", "attach", volume, "--gateway", "gateway-0", "--forget-clients")


def demote_volume(cluster: Cluster, volume: str, *options: str) -> dict[str, Any]:
    cluster.run_command("volume", "detach", volume, "--force")
    return dict(cluster.query_json("standby", "demote", volume, *OFFSITE, *options)[0])


def test_demoted_volume_reports_an_earlier_backup_and_imports_it_on_request(sites: Sites) -> None:
    a, b = sites.a, sites.b
    a.create_attached_volume("returned", MIB)
    back_up_marker(a, "returned", "common", b"a")
    sites.create_standby("returned")
    promote_and_attach(b, "returned")
    back_up_marker(b, "returned", "newer", b"b")

    standby = demote_volume(a, "returned")
    assert "--source-cluster" in standby["last_error"]
    cluster_id = standby["last_error"].split()[-1]
    standby = demote_volume(a, "returned", "--source-cluster", cluster_id)
    assert "'returned@newer' may be newer" in standby["last_error"]
    assert (standby["lag_seconds"], standby["is_overdue"]) == (None, True)
    assert_failure(a.run_command("standby", "promote", "returned", check=False), "--at newer")
    assert demote_volume(a, "returned", "--from", "newer")["snapshot"] == "newer"
    promote_and_attach(a, "returned")
    a.assert_contents("returned", b"b" * MIB)


def test_demoted_volume_follows_a_site_with_which_it_shares_only_a_backup(sites: Sites) -> None:
    a, b = sites.a, sites.b
    a.create_attached_volume("expired", MIB)
    back_up_marker(a, "expired", "common", b"a")
    sites.create_standby("expired")
    promote_and_attach(b, "expired")
    b.run_command("backup", "create", "expired@common", *OFFSITE)
    a.run_command("snapshot", "delete", "expired@common", "--force")
    demote_volume(a, "expired", "--max-lag", "2s")
    back_up_marker(b, "expired", "next", b"b")
    wait_until(lambda: a.query_json("standby", "status", "expired")[0]["snapshot"] == "next",
               "the demoted volume follows the second site")


def test_promotion_is_refused_after_a_second_takeover(sites: Sites) -> None:
    a, b = sites.a, sites.b
    a.create_attached_volume("twice", MIB)
    back_up_marker(a, "twice", "seed", b"0")
    sites.create_standby("twice")
    promote_and_attach(b, "twice")
    b.run_command("backup", "create", "twice@seed", *OFFSITE)
    back_up_marker(b, "twice", "common", b"b")
    demote_volume(a, "twice", "--from", "common")
    promote_and_attach(a, "twice")
    back_up_marker(a, "twice", "newer", b"a")
    b.run_command("snapshot", "delete", "twice@common", "--force")
    demote_volume(b, "twice")
    assert_failure(b.run_command("standby", "promote", "twice", check=False), "--at newer")


def test_demoted_volume_backs_up_no_earlier_snapshot(sites: Sites) -> None:
    sites.a.run_command("volume", "create", "unsent", "--size", MIB)
    sites.a.run_command("snapshot", "create", "unsent@old")
    demote_volume(sites.a, "unsent")
    assert_failure(sites.a.run_command("backup", "create", "unsent@old", *OFFSITE, check=False),
                   "precedes the demotion")


def test_backup_of_all_volumes_omits_a_demoted_one(sites: Sites) -> None:
    sites.a.run_command("volume", "create", "omitted", "included", "--size", MIB)
    sites.a.run_command("snapshot", "create", "omitted@both", "included@both")
    demote_volume(sites.a, "omitted")
    sites.a.run_command("backup", "create", "--all", "both", *OFFSITE)
    assert [len(sites.a.query_json("backup", "list", name, *OFFSITE))
            for name in ("omitted", "included")] == [0, 1]


def run_old_promotion(config_path: Path, volume: str, snapshot: str) -> int:
    return int(run_program(OLD_BINARY, "--config", config_path, "standby", "promote",
                           volume, "--at", snapshot, check=False).returncode)


def test_promotion_imports_the_other_demotion_only_for_a_waiting_admin(sites: Sites) -> None:
    a, b = sites.a, sites.b
    a.create_attached_volume("looped", MIB)
    back_up_marker(a, "looped", "common", b"a")
    sites.create_standby("looped")
    promote_and_attach(b, "looped")
    b.run_command("backup", "create", "looped@common", *OFFSITE)
    own_snapshot = demote_volume(a, "looped")["snapshot"]
    snapshot = demote_volume(b, "looped")["snapshot"]
    b.run_command("backup", "create", f"looped@{snapshot}", *OFFSITE)

    secure = TlsCluster(contextlib.ExitStack(), a, is_running=True)
    viewer_path = secure.write_client_config(secure.issue_credential("read-only", "viewer"))
    assert run_old_promotion(viewer_path, "looped", snapshot) != 0
    assert_failure(a.run_command("standby", "promote", "looped", "--at", snapshot, "--no-wait",
                                 check=False), "without --no-wait")
    # It waits for a poll, which would serve a request of those commands.
    assert_failure(a.run_command("standby", "promote", "looped", check=False), f"--at {snapshot}")
    assert a.query_json("standby", "status", "looped")[0]["snapshot"] == own_snapshot

    assert run_old_promotion(a.config_path, "looped", snapshot) == 0


def test_demotion_is_called_off_with_an_old_command_or_after_a_new_poll(sites: Sites) -> None:
    a, b = sites.a, sites.b
    a.create_attached_volume("recalled", MIB)
    back_up_marker(a, "recalled", "common", b"a")
    sites.create_standby("recalled")
    snapshot = demote_volume(a, "recalled")["snapshot"]
    assert run_old_promotion(a.config_path, "recalled", snapshot) == 0
    time.sleep(1)  # A demotion's name has whole seconds.
    demote_volume(a, "recalled", "--max-lag", "1h")
    a.run_command("standby", "promote", "recalled")

    time.sleep(1)
    demote_volume(a, "recalled", "--max-lag", "1h")  # Its next regular poll is a minute away.
    promote_and_attach(b, "recalled")
    b.run_command("backup", "create", "recalled@common", *OFFSITE)
    assert_failure(a.run_command("standby", "promote", "recalled", check=False), "taken over")


def test_site_follows_again_after_a_test_promotion(sites: Sites) -> None:
    sites.a.create_attached_volume("tested", MIB)
    back_up_marker(sites.a, "tested", "first", b"1")
    sites.create_standby("tested")
    promote_and_attach(sites.b, "tested")
    sites.b.write_export("tested", b"t" * MIB)
    back_up_marker(sites.a, "tested", "second", b"2")
    assert "--from second" in demote_volume(sites.b, "tested", "--max-lag", "2s")["last_error"]
    demote_volume(sites.b, "tested", "--from", "second")
    back_up_marker(sites.a, "tested", "third", b"3")
    sites.wait_for_snapshot("tested", "third")
    assert_failure(sites.b.run_command("standby", "promote", "tested", "--at", "first",
                                       check=False), "has passed snapshot 'first'")
    promote_and_attach(sites.b, "tested")
    sites.b.assert_contents("tested", b"3" * MIB)


@pytest.mark.parametrize("write_offset", [0, 28 * MIB])
def test_first_import_of_a_demoted_volume_counts_its_diverged_blocks(
        make_cluster: Callable[[str], Cluster], tmp_path: Path, write_offset: int) -> None:
    """The first site has space for two versions of 28 MiB, and the import writes a third."""
    a, b = make_cluster("a"), make_cluster("b")
    (tmp_path / "offsite").mkdir()
    for cluster, capacity in ((a, "76MiB"), (b, "128MiB")):
        cluster.start_cluster(nodes=3, capacity=capacity)
        cluster.run_command("repository", "add", "offsite", f"file://{tmp_path}/offsite")
    a.create_attached_volume("db", 56 * MIB)
    back_up_marker(a, "db", "common", random.randbytes(28))
    b.run_command("standby", "create", "db", *OFFSITE)
    a.write_export("db", random.randbytes(28 * MIB))
    promote_and_attach(b, "db")
    b.run_command("backup", "create", "db@common", *OFFSITE)
    snapshot = demote_volume(a, "db", "--max-lag", "2s")["snapshot"]
    b.write_export("db", random.randbytes(MIB if write_offset else 28 * MIB), write_offset)
    b.run_command("snapshot", "create", "db@next")
    b.run_command("backup", "create", "db@next", *OFFSITE)
    wait_until(lambda: "imports would add" in a.run_command("standby", "status").stdout,
               "the import is refused")
    added_bytes = int(re.findall(r"imports would add (\d+)",
                                 a.run_command("standby", "status").stdout)[0])
    assert added_bytes == pytest.approx((29 if write_offset else 28) * MIB, abs=BLOCK)
    promote_and_attach(a, "db", "--at", snapshot)


def test_demotion_is_called_off_under_a_name_that_no_other_site_has(sites: Sites) -> None:
    suffixes = set()
    for cluster in (sites.a, sites.b):
        cluster.run_command("volume", "create", "undone", "--size", MIB)
        snapshot = demote_volume(cluster, "undone")["snapshot"]
        promote_and_attach(cluster, "undone", "--at", snapshot)
        suffixes.add(re.sub(r"^demoted-\d{8}-\d{6}", "", snapshot))
    assert len(suffixes) == 2


def test_promotion_at_a_reused_name_imports_its_newest_snapshot(sites: Sites) -> None:
    sites.a.create_attached_volume("reused", MIB)
    back_up_marker(sites.a, "reused", "final", b"1")
    sites.b.run_command("standby", "create", "reused", *OFFSITE, "--max-lag", "1h")
    sites.a.run_command("snapshot", "delete", "reused@final", "--force")
    back_up_marker(sites.a, "reused", "final", b"2")
    back_up_marker(sites.a, "reused", "later", b"3")
    promote_and_attach(sites.b, "reused", "--at", "final")
    sites.b.assert_contents("reused", b"2" * MIB)


def test_standby_follows_the_newest_volume_of_a_name_and_reports_its_successor(
        sites: Sites) -> None:
    a = sites.a

    def replace_volume(*snapshots: str) -> None:
        a.run_command("volume", "detach", "replaced", "--force")
        a.run_command("snapshot", "delete", *(f"replaced@{name}" for name in snapshots))
        a.run_command("volume", "delete", "replaced")
        a.run_command("backup", "restore", "replaced@intact", "replaced", *OFFSITE)
        a.run_command("backup", "create", "replaced@intact", *OFFSITE)

    a.create_attached_volume("replaced", MIB)
    back_up_marker(a, "replaced", "intact", b"1")
    time.sleep(1)  # A snapshot's time has whole seconds.
    back_up_marker(a, "replaced", "discarded", b"2")
    replace_volume("intact", "discarded")
    sites.create_standby("replaced")
    assert sites.get_standby("replaced")["snapshot"] == "intact"
    replace_volume("intact")
    wait_until(lambda: "has replaced" in (sites.get_standby("replaced")["last_error"] or ""),
               "the standby reports the new volume")


def test_damage_that_a_standby_finds_makes_the_next_backup_full(sites: Sites) -> None:
    sites.a.create_attached_volume("marked", 2 * MIB)
    sites.a.write_export("marked", block := random.randbytes(BLOCK), MIB)
    sites.create_backup("first", "marked")
    pack, = (path for path in sites.directory.glob("offsite/lineages/*/*.pack")
             if block in path.read_bytes())
    pack.write_bytes(pack.read_bytes().replace(block, bytes(BLOCK)))
    sites.b.run_command("standby", "create", "marked", *OFFSITE, "--max-lag", "2s", "--no-wait")
    wait_until(lambda: "corrupt" in (sites.get_standby("marked")["last_error"] or ""),
               "the import has found the damage")
    back_up_marker(sites.a, "marked", "second", b"b")
    sites.wait_for_snapshot("marked", "second")
    promote_and_attach(sites.b, "marked")
    assert sites.b.read_export("marked")[:MIB + BLOCK] == b"b" * MIB + block


def test_standby_imports_the_intact_copy_of_a_snapshot(sites: Sites) -> None:
    sites.a.create_attached_volume("copied", MIB)
    sites.a.write_export("copied", contents := random.randbytes(MIB))
    sites.create_backup("first", "copied")
    intact_packs = set(sites.directory.glob("offsite/lineages/*/*.pack"))
    sites.a.run_command("backup", "create", "copied@first", "--full", *OFFSITE)
    pack, = set(sites.directory.glob("offsite/lineages/*/*.pack")) - intact_packs
    pack.write_bytes(pack.read_bytes().replace(contents[:BLOCK], bytes(BLOCK)))
    sites.b.run_command("standby", "create", "copied", *OFFSITE, "--max-lag", "2s", "--no-wait")
    sites.wait_for_snapshot("copied", "first")
    promote_and_attach(sites.b, "copied")
    assert sites.b.read_export("copied") == contents


def test_demoted_volume_with_another_key_names_the_remedy(
        make_cluster: Callable[[str], Cluster], tmp_path: Path) -> None:
    sites = Sites(tmp_path, make_cluster("a"), make_cluster("b"), is_encrypted=True)
    sites.exchange_key_files()
    for cluster in (sites.a, sites.b):
        cluster.create_attached_volume("db", MIB)
    sites.a.write_export("db", b"a" * MIB)
    demotion = "db@" + demote_volume(sites.a, "db", "--max-lag", "2s")["snapshot"]
    back_up_marker(sites.b, "db", "next", b"b")
    wait_until(lambda: "different keys" in sites.a.run_command("standby", "status").stdout,
               "the standby reports the keys")

    sites.a.run_command("standby", "remove", "db")
    # The removal can interrupt a repeated attempt between its import's start and its refusal.
    sites.a.run_command("snapshot", "abort-import", "db", check=False)
    sites.a.run_command("volume", "create", "db-old", "--from", demotion)
    sites.a.run_command("snapshot", "unprotect", demotion)
    wait_until(lambda: sites.a.run_command("snapshot", "delete", demotion,
                                           check=False).returncode == 0, "the clone is complete")
    sites.a.run_command("volume", "delete", "db")
    sites.a.run_command("standby", "create", "db", *OFFSITE, "--max-lag", "2s")
    promote_and_attach(sites.a, "db")
    sites.a.run_command("volume", "attach", "db-old", "--gateway", "gateway-0")
    assert sites.a.read_export("db") == b"b" * MIB
    assert sites.a.read_export("db-old") == b"a" * MIB


def test_catalog_restore_does_not_overwrite_a_promoted_volume(sites):
    a, b = sites.a, sites.b
    volumes = ["promoted", "following"]
    for volume in volumes:
        a.create_attached_volume(volume, MIB)
    sites.create_backup("first", *volumes)
    sites.create_standby(*volumes)
    catalog_path = back_up_catalog(b)
    b.run_command("standby", "promote", "promoted")
    b.run_command("volume", "attach", "promoted", "--gateway", "gateway-0")
    b.write_export("promoted", b"b" * MIB)
    b.run_command("volume", "detach", "promoted")
    sites.create_backup("second", "promoted")
    restore_catalog(b, catalog_path)
    wait_until(lambda: "paused" in b.run_command("standby", "status", check=False).stdout,
               "the catalog has been merged")

    assert_failure(b.run_command("standby", "promote", "promoted", check=False), "paused")
    b.run_command("standby", "resume", "following")
    sites.create_backup("third", *volumes)
    sites.wait_for_snapshot("following", "third")
    assert sites.get_standby("promoted")["source_snapshot"] == "first"

    b.run_command("standby", "resume", "promoted")  # The operator's mistake.
    sites.wait_for_snapshot("promoted", "third")
    saved, = (f"promoted@{name}" for name in list_snapshots(b, "promoted") if "resumed" in name)
    b.run_command("volume", "attach", saved, "--gateway", "gateway-0", "--forget-clients")
    b.assert_contents(saved, b"b" * MIB)
