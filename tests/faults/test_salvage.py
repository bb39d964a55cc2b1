"""`volume salvage` after the loss of two or three copies."""

import os
import random
import re
import signal
import time

import nbd
import pytest

from faults.injector import corrupt_data_blocks, pause_processes
from faults.history import BLOCK_SIZE, encode_block
from known_issues.steps import create_disk, get_node, wait_until_down, wait_until_stored
from support.cluster import MIB, assert_failure, run_program, wait_until
from support.process_cluster import ProcessCluster
from support.spares import list_groups, wait_for_spares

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

    text = cluster.run_command("volume", "salvage", "disk", "--output", cluster.directory / "text",
                               "--allow-inexact").stdout
    rules = re.findall(r"from (\d+) to (\d+) with \(N / 65536 \+ N / 4194304\) % 8 = (\d)", text)
    assert len(rules) == 8
    for (first, last, residue), group in zip(rules, report["inexact_groups"]):
        assert [offset for offset in range(int(first), int(last) + 1, 65536)
                if (offset // 65536 + offset // (4 * MIB)) % 8 == int(residue)] == [
            start + offset for start in (0, 32 * MIB) for offset in group["unit_offsets"]
            if start + offset < min(group["end_offset"], VOLUME_BYTES)]


def test_salvage_avoids_a_hung_device(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    for index in range(3):
        cluster.add_node(has_fault_device=index == 0)
    cluster.wait_until_joined()
    create_disk(cluster, 32 * MIB, contents := os.urandom(4 * MIB))
    cluster.wait_until_healthy()
    time.sleep(3)  # Every copy stores the writes.
    device = cluster.devices["node-0"]
    for operation in ("read", "write", "flush"):
        device.add_rule("hang", operation, device.all_blocks)
    wait_until(lambda: get_node(cluster, "node-0")["fault"] == "device", "node-0 has a fault")
    cluster.kill_processes("node-1")
    wait_until_down(cluster, "node-1")
    path = cluster.directory / "salvaged.raw"
    result = cluster.run_command("volume", "salvage", "disk", "--output", path, "--allow-inexact",
                                 check=False)

    assert path.exists(), result.stderr
    assert path.read_bytes().startswith(contents)


def test_salvage_reports_a_hung_device_with_the_newest_log(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    for index in range(3):
        cluster.add_node(has_fault_device=index == 0)
    cluster.wait_until_joined()
    client = create_disk(cluster, BLOCK_SIZE, b"o" * BLOCK_SIZE)
    wait_until_stored(cluster, BLOCK_SIZE)
    cluster.wait_until_healthy()
    cluster.kill_processes("node-2")
    client.write_range(b"n" * BLOCK_SIZE)
    time.sleep(1)  # The write leaves the log's tail, which is in memory.
    cluster.kill_processes("node-1", "gateway-0")
    wait_until_down(cluster, "node-1", "node-2")
    device = cluster.devices["node-0"]
    for operation in ("read", "write"):  # Without an election, node-2 cannot catch up.
        device.add_rule("hang", operation, device.all_blocks)
    result = cluster.run_command("volume", "salvage", "disk", "--output",
                                 cluster.directory / "only.raw", "--allow-inexact", check=False)
    assert_failure(result, "does not answer")  # The only source is not dropped.

    cluster.start_process("node-2")
    wait_until(lambda: cluster.get_node_state("node-2") == "up", "node-2 is up")
    report, image = salvage_disk(cluster)
    assert image == b"o" * BLOCK_SIZE
    assert [(group["source_node"], sorted(group["silent_nodes"]))
            for group in report["inexact_groups"]] == [("node-2", ["node-0", "node-1"])]


def test_salvage_report_locates_every_stale_unit(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=12)
    client = create_disk(cluster, 32 * MIB, b"o" * 8 * MIB)
    stale_name = list_groups(cluster, "disk")[0]["nodes"][2]
    cluster.wait_until_healthy()
    group = wait_for_spares(cluster, "disk")[0]
    cluster.kill_processes("manager-0", stale_name)  # Without a manager, no node replaces it.
    client.write_range(b"n" * 8 * MIB)
    cluster.kill_processes("gateway-0", *group["nodes"], group["spare"])
    for name in (stale_name, "manager-0"):
        cluster.start_process(name)
    cluster.wait_until_joined()
    path = cluster.directory / "salvaged.raw"
    report = cluster.query_json("volume", "salvage", "disk", "--output", path, "--allow-inexact")

    image, unit_bytes = path.read_bytes(), report["stripe_size_bytes"]
    unit_offsets = [offset for entry in report["inexact_groups"]
                    for offset in entry["unit_offsets"]]
    assert len(unit_offsets) * unit_bytes == sum(
        entry["size_bytes"] for entry in report["inexact_groups"])
    offsets = [offset for offset in range(0, 8 * MIB, unit_bytes)
               if image[offset] != ord("n") and offset not in unit_offsets
               and not any(0 <= offset - entry["offset"] < entry["size_bytes"]
                           for entry in report["damaged_ranges"])]
    assert not offsets, f"the report omits the stale units at {offsets=}"
