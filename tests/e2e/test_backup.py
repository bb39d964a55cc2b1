"""Snapshot diff, export and import, dirty bitmaps, schedules and space accounting."""

import contextlib
import json
import random
import signal
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from support.cluster import (BINARY, MIB, OLD_BINARY, Cluster, assert_failure, run_program,
                             wait_until)
from support.process_cluster import ProcessCluster

BLOCK = 4096
SIZE = 48 * MIB
# What make_snapshots() does between monday and tuesday, as (offset, length, type).
CHANGES = [(BLOCK, BLOCK, "data"), (4 * MIB - BLOCK, 2 * BLOCK, "data"),
           (6 * MIB, 7 * MIB, "zero"), (13 * MIB, 3 * MIB, "data"), (SIZE - BLOCK, BLOCK, "data")]


def make_snapshots(cluster, volume):
    """Takes monday and tuesday, writes again, and returns the two snapshots' contents."""
    generator = random.Random(volume)
    cluster.create_attached_volume(volume, SIZE)
    monday = generator.randbytes(20 * MIB)
    cluster.write_export(volume, monday)
    monday = monday.ljust(SIZE, b"\0")
    cluster.run_command("snapshot", "create", f"{volume}@monday")
    tuesday = bytearray(monday)
    with cluster.open_export(volume) as handle:
        for offset, length, kind in CHANGES:
            if kind == "data":
                tuesday[offset:offset + length] = generator.randbytes(length)
                handle.pwrite(tuesday[offset:offset + length], offset)
            else:
                tuesday[offset:offset + length] = bytes(length)
                handle.trim(length, offset)
        cluster.run_command("snapshot", "create", f"{volume}@tuesday")
        handle.pwrite(generator.randbytes(MIB), 0)
    return monday, bytes(tuesday)


def list_changes(cluster, *arguments):
    return [(entry["offset"], entry["length"], entry["type"])
            for entry in cluster.query_json("snapshot", "diff", *arguments)["ranges"]]


def list_snapshot_names(cluster, volume):
    return [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", volume)]


def assert_volume_contents(cluster, volume, expected):
    cluster.run_command("volume", "attach", volume, "--gateway", "gateway-0")
    cluster.assert_contents(volume, expected)
    cluster.run_command("volume", "detach", volume, "--force")


@contextlib.contextmanager
def start_command(cluster, *arguments, **options):
    with subprocess.Popen([BINARY, "--config", cluster.config_path, *arguments],
                          **options) as process:
        try:
            yield process
        finally:
            process.kill()


def import_from_pipe(cluster, stream, volume):
    result = subprocess.run(
        [BINARY, "--config", cluster.config_path, "snapshot", "import", "-", volume],
        input=stream, capture_output=True)
    result.stdout, result.stderr = result.stdout.decode(), result.stderr.decode()
    return result


@pytest.fixture(scope="module")
def backup(shared_cluster, tmp_path_factory):
    """The contents of disk@monday and disk@tuesday, and a directory with their streams."""
    monday, tuesday = make_snapshots(shared_cluster, "disk")
    directory = tmp_path_factory.mktemp("streams")
    shared_cluster.run_command("snapshot", "export", "disk@monday", directory / "full")
    shared_cluster.run_command(
        "snapshot", "export", "disk@tuesday", directory / "incremental", "--from", "monday")
    return monday, tuesday, directory


def test_diff_is_exact_after_a_rebuild_and_a_failover(cluster):
    make_snapshots(cluster, "disk")
    assert list_changes(cluster, "disk@tuesday", "--from", "monday") == CHANGES
    assert list_changes(cluster, "disk@monday") == [(0, 20 * MIB, "data")]
    cluster.kill_processes("node-0")
    wait_until(lambda: cluster.get_node_state("node-0") == "down", "node-0 is down")
    wait_until(lambda: cluster.get_status()["degraded_group_count"] == 0, "the rebuild has ended")
    # One copy is left, which is a rebuilt one for some groups.
    cluster.kill_processes("node-1", "node-2")
    assert list_changes(cluster, "disk@tuesday", "--from", "monday") == CHANGES


def test_diff_of_a_volume_with_several_stripes(shared_cluster):
    shared_cluster.create_attached_volume("large", "200G")
    shared_cluster.run_command("snapshot", "create", "large@a")
    expected = [((64 << 30) - BLOCK, 2 * BLOCK, "data"), ((200 << 30) - BLOCK, BLOCK, "data")]
    # More extents of one group than one answer covers.
    expected[:0] = [(index * 32 * MIB, BLOCK, "data") for index in range(20)]
    with shared_cluster.open_export("large") as handle:
        for offset, length, _ in expected:
            handle.pwrite(b"x" * length, offset)
    shared_cluster.run_command("snapshot", "create", "large@b", "large@c")
    assert list_changes(shared_cluster, "large@b", "--from", "a") == expected
    assert list_changes(shared_cluster, "large@c", "--from", "b") == []
    assert_failure(shared_cluster.run_command(
        "snapshot", "diff", "large@a", "--from", "b", check=False), "not older")


def test_nbdinfo_reads_the_dirty_bitmap(shared_cluster, backup):
    def list_dirty_ranges(export, base):
        extents = json.loads(run_program("nbdinfo", "--json", f"--map=qemu:dirty-bitmap:{base}",
                                         shared_cluster.get_nbd_uri(export)).stdout)
        return [(extent["offset"], extent["length"]) for extent in extents
                if extent["description"] == "dirty"]

    assert list_dirty_ranges("disk@tuesday", "monday") == [
        (BLOCK, BLOCK), (4 * MIB - BLOCK, 2 * BLOCK), (6 * MIB, 10 * MIB), (SIZE - BLOCK, BLOCK)]
    assert list_dirty_ranges("disk", "tuesday") == [(0, MIB)]
    listing = run_program("nbdinfo", "--json", shared_cluster.get_nbd_uri("disk@tuesday")).stdout
    assert json.loads(listing)["exports"][0]["contexts"] == [
        "base:allocation", "qemu:dirty-bitmap:monday"]


def test_streams_restore_into_another_cluster(shared_cluster, backup, make_cluster):
    monday, tuesday, directory = backup
    cluster = make_cluster()
    run_program(BINARY, "cluster", "up", cluster.directory, "--nodes", 3, "--capacity", "256MiB",
                "--tls")
    assert (directory / "incremental").stat().st_size < 3 * MIB + 5 * BLOCK
    assert cluster.query_json("snapshot", "verify", directory / "full")["data_bytes"] == 20 * MIB
    cluster.run_command("snapshot", "import", directory / "full", "copy")
    result = import_from_pipe(cluster, (directory / "incremental").read_bytes(), "copy")
    assert result.returncode == 0, result.stderr
    cluster.run_command("volume", "attach", "copy", "--gateway", "gateway-0")
    for export, expected in (("copy@monday", monday), ("copy@tuesday", tuesday), ("copy", tuesday)):
        cluster.assert_contents(export, expected)
    assert ([snapshot["identity"] for snapshot in cluster.query_json("snapshot", "list")] ==
            [snapshot["identity"] for snapshot in
             shared_cluster.query_json("snapshot", "list", "disk")])


@pytest.mark.parametrize("source", ["file", "pipe"])
def test_damaged_and_truncated_streams_change_nothing(shared_cluster, backup, tmp_path, source):
    monday, tuesday, directory = backup

    def assert_refused(name):
        stream = (directory / name).read_bytes()
        flipped = stream[:-100] + bytes([stream[-100] ^ 1]) + stream[-99:]
        for damaged, cause in ((flipped, "checksum"), (stream[:-28], "truncated")):
            (tmp_path / "stream").write_bytes(damaged)
            assert_failure(
                import_from_pipe(shared_cluster, damaged, source) if source == "pipe" else
                shared_cluster.run_command("snapshot", "import", tmp_path / "stream", source,
                                           check=False), cause)

    assert_refused("full")
    assert source not in [volume["name"] for volume in shared_cluster.query_json("volume", "list")]
    shared_cluster.run_command("snapshot", "import", directory / "full", source)
    assert_refused("incremental")
    assert list_snapshot_names(shared_cluster, source) == ["monday"]
    assert_volume_contents(shared_cluster, source, monday)
    shared_cluster.run_command("snapshot", "import", directory / "incremental", source)
    assert_volume_contents(shared_cluster, source, tuesday)


def test_import_refuses_a_wrong_base_and_a_modified_target(shared_cluster, backup):
    monday, tuesday, directory = backup

    def run_import(name, volume):
        return shared_cluster.run_command("snapshot", "import", directory / name, volume,
                                          check=False)

    shared_cluster.run_command("volume", "create", "same_name", "--size", SIZE)
    assert_failure(run_import("incremental", "same_name"), "wrong base", "no such snapshot")
    shared_cluster.run_command("snapshot", "create", "same_name@monday")
    assert_failure(run_import("incremental", "same_name"), "wrong base", "has identity=")
    assert_failure(run_import("incremental", "missing"), "does not exist")
    shared_cluster.create_attached_volume("occupied", SIZE)
    shared_cluster.write_export("occupied", b"x" * 512, 1024)
    assert_failure(run_import("full", "occupied"), "is attached")
    shared_cluster.run_command("volume", "detach", "occupied", "--force")
    assert_failure(run_import("full", "occupied"), "has data at offset=1024")

    assert run_import("full", "target").returncode == 0
    assert_failure(run_import("full", "target"), "already exists")
    shared_cluster.run_command("volume", "attach", "target", "--gateway", "gateway-0")
    with shared_cluster.open_export("target") as handle:
        handle.trim(BLOCK, MIB)
    shared_cluster.run_command("volume", "detach", "target", "--force")
    assert_failure(run_import("incremental", "target"), "modified since", f"offset={MIB}")
    assert_volume_contents(
        shared_cluster, "target", monday[:MIB] + bytes(BLOCK) + monday[MIB + BLOCK:])
    shared_cluster.run_command("snapshot", "revert", "target@monday")
    assert run_import("incremental", "target").returncode == 0
    assert_volume_contents(shared_cluster, "target", tuesday)


def test_backup_of_a_clone_that_grows(cluster, tmp_path):
    original = random.Random(0).randbytes(6 * MIB)
    cluster.create_attached_volume("origin", len(original))
    cluster.write_export("origin", original)
    cluster.run_command("snapshot", "create", "origin@base")
    cluster.run_command("volume", "create", "clone", "--from", "origin@base")
    cluster.run_command("snapshot", "create", "clone@small")
    wait_until(lambda: cluster.run_command("snapshot", "export", "clone@small", tmp_path / "full",
                                           check=False).returncode == 0, "the clone is copied")
    # The new extents are in groups that do not have the base.
    cluster.run_command("volume", "resize", "clone", "--size", 16 * MIB)
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    cluster.write_export("clone", b"x" * 2 * MIB, 7 * MIB)
    cluster.run_command("snapshot", "create", "clone@large")
    assert list_changes(cluster, "clone@large", "--from", "small") == [(7 * MIB, 2 * MIB, "data")]
    cluster.run_command("snapshot", "export", "clone@large", tmp_path / "grown", "--from", "small")

    cluster.run_command("snapshot", "import", tmp_path / "full", "copy")
    assert_failure(cluster.run_command("snapshot", "import", tmp_path / "grown", "copy",
                                       check=False), "resize it first")
    cluster.run_command("volume", "resize", "copy", "--size", 16 * MIB)
    cluster.run_command("snapshot", "import", tmp_path / "grown", "copy")
    assert_volume_contents(cluster, "copy", original + bytes(MIB) + b"x" * 2 * MIB + bytes(7 * MIB))


def test_export_resumes_from_the_intact_prefix(shared_cluster, backup, tmp_path):
    stream = (backup[2] / "full").read_bytes()
    (tmp_path / "full.partial").write_bytes(stream[:9 * MIB] + bytes(5 * MIB))
    summary = shared_cluster.query_json("snapshot", "export", "disk@monday", tmp_path / "full")
    assert summary["resumed_offset"] == 8 * MIB
    assert (tmp_path / "full").read_bytes() == stream
    assert_failure(shared_cluster.run_command(
        "snapshot", "export", "disk@tuesday", tmp_path / "full", check=False), "already exists")
    # The prefix of another snapshot's stream is not continued.
    (tmp_path / "other.partial").write_bytes(stream[:9 * MIB])
    assert shared_cluster.query_json(
        "snapshot", "export", "disk@tuesday", tmp_path / "other")["resumed_offset"] == 0


@pytest.mark.parametrize("ending", ["resume", "abort"])
def test_killed_import_blocks_the_volume_until_it_ends(shared_cluster, backup, ending):
    monday, _, directory = backup
    stream = (directory / "full").read_bytes()
    with start_command(shared_cluster, "snapshot", "import", "-", ending,
                       stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(stream[:12 * MIB])
        time.sleep(2.5)  # The importer records its progress every 2 s.
        process.stdin.write(stream[12 * MIB:20 * MIB])
        process.send_signal(signal.SIGKILL)
    assert shared_cluster.query_json("volume", "show", ending)["state"] == "importing"
    for command in (("volume", "attach", ending, "--gateway", "gateway-0"),
                    ("snapshot", "create", f"{ending}@torn")):
        assert_failure(shared_cluster.run_command(*command, check=False), "unfinished import")
    if ending == "resume":
        summary = shared_cluster.query_json("snapshot", "import", directory / "full", ending)
        assert 0 < summary["resumed_offset"] < 20 * MIB
    else:
        shared_cluster.run_command("snapshot", "abort-import", ending)
    assert_volume_contents(shared_cluster, ending, monday if ending == "resume" else bytes(SIZE))


def test_snapshots_that_are_being_read_are_not_deleted(cluster):
    make_snapshots(cluster, "disk")

    def assert_not_deleted(reader):
        for name in ("disk@monday", "disk@tuesday"):
            assert_failure(cluster.run_command("snapshot", "delete", name, check=False), reader)

    with start_command(cluster, "snapshot", "export", "disk@tuesday", "-", "--from", "monday",
                       stdout=subprocess.PIPE) as process:
        assert process.stdout.read(8) == b"STEADYBK"
        cluster.kill_processes("manager-0")
        cluster.start_process("manager-0")
        assert_not_deleted("an export")
        process.stdout.read()
        assert process.wait() == 0

    with start_command(cluster, "snapshot", "export", "disk@monday", "-",
                       stdout=subprocess.PIPE) as process:
        process.stdout.close()
        assert process.wait() == 1

    handle = nbd.NBD()
    handle.add_meta_context("qemu:dirty-bitmap:monday")
    handle.connect_uri(cluster.get_nbd_uri("disk@tuesday"))
    handle.pread(BLOCK, 0)
    assert_not_deleted("an NBD client")
    cluster.run_command("snapshot", "delete", "disk@monday", "--force")
    with pytest.raises(nbd.Error):
        handle.block_status(SIZE, 0, lambda *arguments: 0)
    handle.shutdown()
    cluster.run_command("snapshot", "delete", "disk@tuesday")


def test_usage_predicts_what_a_deletion_frees(cluster):
    make_snapshots(cluster, "disk")
    # Monday alone has the 10 MiB and 3 blocks that tuesday replaced. Tuesday alone has one block.
    assert [(entry["name"], entry["written_bytes"], entry["exclusive_bytes"])
            for entry in cluster.query_json("snapshot", "usage", "disk")] == [
        ("monday", 20 * MIB, 10 * MIB + 3 * BLOCK), ("tuesday", 3 * MIB + 4 * BLOCK, BLOCK)]

    def wait_for_usage(snapshot_bytes):
        def get_usage():
            volume = cluster.query_json("volume", "show", "disk")
            return volume["used_bytes"], volume["snapshot_bytes"]
        expected = (13 * MIB + BLOCK + snapshot_bytes, snapshot_bytes)
        wait_until(lambda: get_usage() == expected, f"the usage is {expected}")

    wait_for_usage(11 * MIB + 3 * BLOCK)
    cluster.run_command("snapshot", "delete", "disk@monday")
    wait_for_usage(MIB)


def test_schedule_keeps_its_count_across_a_manager_failover(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(managers=2)
    cluster.run_command("volume", "create", "first", "--size", "4M")
    cluster.run_command("snapshot", "create", "first@manual")
    set_schedule = ["snapshot", "schedule", "set", "auto", "--all", "--every", "1s", "--keep"]

    def list_ready_names():
        return [snapshot["name"] for snapshot in cluster.query_json("snapshot", "list", "first")
                if snapshot["state"] == "ready"]
    # Only a ready snapshot can be protected, and retention must not delete it first.
    cluster.run_command(*set_schedule, 1000)
    wait_until(lambda: len(list_ready_names()) > 1, "the schedule has run")
    protected = list_ready_names()[-1]
    cluster.run_command("snapshot", "protect", f"first@{protected}")
    cluster.run_command(*set_schedule, 3)
    cluster.run_command("volume", "create", "second", "--size", "4M")
    for manager in ("manager-0", "manager-1"):
        cluster.kill_processes(manager)
        old_names = set(list_snapshot_names(cluster, "second"))
        wait_until(lambda: len(set(list_snapshot_names(cluster, "second")) - old_names) == 3,
                   "the remaining manager has run the schedule three times")
        cluster.start_process(manager)

    wait_until(lambda: [len(list_snapshot_names(cluster, name)) for name in ("first", "second")]
               == [5, 3], "the older snapshots have been deleted")
    assert cluster.query_json("snapshot", "schedule", "delete", "auto") == []
    assert list_snapshot_names(cluster, "first")[:2] == ["manual", protected]
    assert_failure(cluster.run_command("snapshot", "delete", f"first@{protected}", "--force",
                                       check=False), "is protected")
    cluster.run_command("snapshot", "unprotect", f"first@{protected}")
    cluster.run_command("snapshot", "delete", f"first@{protected}")


def test_import_keeps_the_time_and_the_cut(cluster: Cluster, tmp_path: Path) -> None:
    def copy_snapshot(source: str, volume: str) -> None:
        stream = tmp_path / f"{source}-to-{volume}"
        cluster.run_command("snapshot", "export", source, stream)
        cluster.run_command("snapshot", "import", stream, volume)

    def get_creation_time(volume: str) -> int:
        return cluster.query_json("snapshot", "list", volume)[0]["created_unix_seconds"]

    for group in ("source", "copy", "second", "mixed"):
        cluster.run_command("volume", "create", f"{group}-data", f"{group}-wal", "--size", "1M",
                            "--consistency-group", group)
    cluster.run_command("volume", "create", "other", "--size", "1M")
    cluster.run_command("snapshot", "create", "source-data@monday", "source-wal@monday",
                        "other@monday")
    creation_time = get_creation_time("source-data")
    wait_until(lambda: time.time() >= creation_time + 1, "the next second")
    for source_group, group in (("source", "copy"), ("copy", "second")):
        for suffix in ("data", "wal"):
            copy_snapshot(f"{source_group}-{suffix}@monday", f"{group}-{suffix}")
        assert get_creation_time(f"{group}-data") == creation_time
        cluster.run_command("snapshot", "revert", "--consistency-group", group, "monday")
    header = cluster.query_json("snapshot", "verify", tmp_path / "copy-data@monday-to-second-data")
    assert header["created_unix_seconds"] == creation_time

    copy_snapshot("source-data@monday", "mixed-data")
    copy_snapshot("other@monday", "mixed-wal")
    assert_failure(cluster.run_command("snapshot", "revert", "--consistency-group", "mixed",
                                       "monday", check=False), "not taken together")


def test_previous_release_imports_a_stream_of_an_unfinalized_cluster(
        process_cluster: ProcessCluster, tmp_path: Path) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("db", MIB)
    cluster.write_export("db", b"1" * MIB)
    cluster.run_command("snapshot", "create", "db@monday")
    cluster.run_command("snapshot", "export", "db@monday", tmp_path / "stream")
    run_program(OLD_BINARY, "--config", cluster.config_path, "snapshot", "import",
                tmp_path / "stream", "copy")
    assert_volume_contents(cluster, "copy", b"1" * MIB)
