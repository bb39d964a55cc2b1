"""`volume salvage` after the loss of two or three copies."""

import random
import signal

import nbd
import pytest

from faults.injector import corrupt_data_blocks, pause_processes
from faults.history import BLOCK_SIZE, encode_block
from support.cluster import MIB, assert_failure, run_program, wait_until

# Not a whole number of blocks, and with a second extent in the first group.
VOLUME_BYTES = 33 * MIB + 512


def make_image(value):
    block_count = VOLUME_BYTES // BLOCK_SIZE + 1
    return b"".join(encode_block(0, block, value) for block in range(block_count))[:VOLUME_BYTES]


@pytest.fixture
def filled_cluster(make_cluster):
    """Three nodes that all hold image 1 as `disk`."""
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="160MiB")
    cluster.create_attached_volume("disk", VOLUME_BYTES)
    cluster.write_export("disk", make_image(1))
    wait_until(lambda: all(node["statistics"]["used_bytes"] >= VOLUME_BYTES
                           for node in cluster.get_status()["nodes"]), "every node has the image")
    cluster.wait_until_healthy()
    return cluster


def salvage_disk(cluster):
    """Returns the report and the image."""
    path = cluster.directory / "salvaged.raw"
    report = cluster.query_json("volume", "salvage", "disk", "--output", path, "--allow-inexact")
    return report, path.read_bytes()


def list_wrong_offsets(image, expected):
    assert len(image) == len(expected)
    return [offset for offset in range(0, len(image), BLOCK_SIZE)
            if image[offset:offset + BLOCK_SIZE] != expected[offset:offset + BLOCK_SIZE]]


def test_one_copy_restores_the_volume_on_new_disks(filled_cluster):
    cluster = filled_cluster
    cluster.kill_processes("node-1")
    cluster.write_export("disk", make_image(2))  # Every write needs node-0.
    cluster.kill_processes("node-2")
    report, image = salvage_disk(cluster)
    assert list_wrong_offsets(image, make_image(2)) == []
    assert not report["is_exact"] and report["damaged_ranges"] == []
    assert {group["source_node"] for group in report["inexact_groups"]} == {"node-0"}
    assert sum(group["size_bytes"] for group in report["inexact_groups"]) == VOLUME_BYTES

    for name in ("node-1", "node-2"):
        run_program("rm", "-r", cluster.directory / name)
        cluster.start_process(name)
        wait_until(lambda: cluster.get_node_state(name) == "up", f"{name} is up")
    cluster.create_attached_volume("restored", VOLUME_BYTES)
    run_program("nbdcopy", cluster.directory / "salvaged.raw", cluster.get_nbd_uri("restored"))
    cluster.assert_contents("restored", make_image(2))
    cluster.run_command("volume", "detach", "disk", "--force", check=False)
    cluster.run_command("volume", "delete", "disk")
    cluster.wait_until_healthy()


def test_image_has_entries_whose_commit_the_survivor_never_saw(filled_cluster):
    cluster = filled_cluster
    expected = bytearray(make_image(1))
    expected[:BLOCK_SIZE] = b"x" * BLOCK_SIZE
    primary = cluster.query_json("volume", "show", "disk")["groups"][0]["primary"]
    with cluster.open_export("disk") as handle:
        with pause_processes(cluster, *({"node-0", "node-1", "node-2"} - {primary})):
            handle.aio_pwrite(nbd.Buffer.from_bytearray(expected[:BLOCK_SIZE]), 0)
            store_path = cluster.directory / primary / "store.data"
            wait_until(lambda: expected[:BLOCK_SIZE] in store_path.read_bytes(), "it is stored")
            wait_until(lambda: cluster.get_status()["health"] == "unavailable", "no quorum is up")
            _, image = salvage_disk(cluster)
    assert list_wrong_offsets(image, expected) == []
    cluster.wait_until_healthy()


def test_report_names_every_corrupt_block(filled_cluster):
    cluster = filled_cluster
    cluster.kill_processes("node-1", "node-2")
    corrupt_data_blocks(cluster.directory / "node-0/store.data", 50, random.Random(1))
    report, image = salvage_disk(cluster)
    damaged_offsets = [offset for entry in report["damaged_ranges"] for offset in
                       range(entry["offset"], entry["offset"] + entry["size_bytes"], BLOCK_SIZE)]
    assert len(damaged_offsets) >= 40
    assert list_wrong_offsets(image, make_image(1)) == damaged_offsets


def test_second_copy_replaces_corrupt_blocks(filled_cluster):
    cluster = filled_cluster
    cluster.signal_process("node-2", signal.SIGKILL)
    corrupt_data_blocks(cluster.directory / "node-0/store.data", 50, random.Random(1))
    report, image = salvage_disk(cluster)
    assert list_wrong_offsets(image, make_image(1)) == []
    assert report["inexact_groups"] == []


def test_rolled_back_disks_give_an_inexact_image_and_exit_code_1(filled_cluster):
    cluster = filled_cluster
    names = ("node-0", "node-1", "node-2")
    cluster.kill_processes(*names)
    for name in names:
        run_program("cp", "--sparse=always", cluster.directory / name / "store.data",
                    cluster.directory / f"{name}.old")
        cluster.start_process(name)
    cluster.wait_until_healthy()
    cluster.write_export("disk", make_image(2))
    cluster.kill_processes(*names)
    for name in names:
        run_program("cp", cluster.directory / f"{name}.old",
                    cluster.directory / name / "store.data")
        cluster.start_process(name)
    wait_until(lambda: all(cluster.get_node_state(name) == "up" for name in names), "all are up")

    path = cluster.directory / "first.raw"
    result = cluster.run_command("volume", "salvage", "disk", "--output", path, check=False)
    assert "every acknowledged write" not in result.stdout
    assert result.returncode == 1 and "--allow-inexact" in result.stderr
    assert list_wrong_offsets(path.read_bytes(), make_image(1)) == []
    report, _ = salvage_disk(cluster)
    assert not report["is_exact"]
    assert [sorted(group["damaged_nodes"]) for group in report["inexact_groups"]] == [
        list(names)] * 8


def test_current_disks_are_salvaged_after_old_images_have_run(filled_cluster):
    cluster = filled_cluster
    names = ("node-0", "node-1")

    def exchange_stores():
        cluster.kill_processes(*names)
        for name in names:
            wait_until(lambda: cluster.get_node_state(name) == "down", f"{name} is down")
            store = cluster.directory / name / "store.data"
            other = cluster.directory / f"{name}.old"
            removed = cluster.directory / "removed"
            run_program("cp", store, removed)
            run_program("cp", other, store)  # An image keeps the file identity.
            removed.replace(other)
            cluster.start_process(name)
            wait_until(lambda: cluster.get_node_state(name) == "up", f"{name} is up")

    cluster.kill_processes("node-2")
    with pause_processes(cluster, *names):
        for name in names:
            run_program("cp", cluster.directory / name / "store.data",
                        cluster.directory / f"{name}.old")
    cluster.write_export("disk", make_image(2))
    cluster.run_command("snapshot", "create", "disk@current")
    exchange_stores()
    exchange_stores()
    _, image = salvage_disk(cluster)
    assert list_wrong_offsets(image, make_image(2)) == []


def test_no_copy_is_reported_and_no_file_is_overwritten(filled_cluster):
    cluster = filled_cluster
    cluster.kill_processes("node-0", "node-1", "node-2")
    report, image = salvage_disk(cluster)
    assert report["damaged_ranges"] == [{"offset": 0, "size_bytes": VOLUME_BYTES}]
    assert image == bytes(VOLUME_BYTES)
    result = cluster.run_command("volume", "salvage", "disk", "--output", cluster.config_path,
                                 check=False)
    assert_failure(result, "File exists")
