"""Faults of the processes and disks of a local cluster."""

import random
import struct
import subprocess

import nbd
import pytest

from faults.continuous import run_continuous_faults
from faults.history import BLOCK_SIZE, encode_block
from faults.injector import corrupt_data_blocks, pause_processes
from support.cluster import BINARY, MIB, wait_until

NODES = ["node-0", "node-1", "node-2"]
IMAGE_SIZE = 8 * MIB


def make_blocks(value, offset=0, size=IMAGE_SIZE):
    return [encode_block(0, block, value)
            for block in range(offset // BLOCK_SIZE, (offset + size) // BLOCK_SIZE)]


def make_image(value, offset=0, size=IMAGE_SIZE):
    return b"".join(make_blocks(value, offset, size))


def test_continuous_faults_keep_the_promises(make_cluster):
    assert run_continuous_faults(make_cluster(), duration_seconds=0, seed=1, kinds=["faults"])


@pytest.mark.parametrize("workload", ["bursts", "sectors", "large"])
def test_queued_requests_keep_the_promises_during_faults(make_cluster, workload):
    assert run_continuous_faults(
        make_cluster(), duration_seconds=0, seed=1, kinds=["faults"], workload=workload)


def test_operations_during_faults_keep_the_promises(make_cluster):
    assert run_continuous_faults(
        make_cluster(), duration_seconds=0, seed=1, kinds=["operations"], profile="nvme", tls=True)


def test_paused_gateway_cannot_write_after_a_forced_detach(make_cluster):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, gateways=2)
    cluster.create_attached_volume("disk", IMAGE_SIZE)
    cluster.write_export("disk", make_image(1))
    with cluster.open_export("disk") as handle:
        with pause_processes(cluster, "gateway-0"):
            buffer = nbd.Buffer.from_bytearray(bytearray(b"z" * BLOCK_SIZE))
            cookies = [handle.aio_pwrite(buffer, offset) for offset in range(0, IMAGE_SIZE, MIB)]
            cookies.append(handle.aio_pread(nbd.Buffer(BLOCK_SIZE), 2 * BLOCK_SIZE))
            cluster.run_command("volume", "detach", "disk", "--force")
            cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-1")
            cluster.write_export("disk", make_image(2), gateway="gateway-1")
            # Without a manager, only the nodes can tell gateway-0 that it is fenced.
            cluster.kill_processes("manager-0")
        for cookie in cookies:
            with pytest.raises(nbd.Error):
                while not handle.aio_command_completed(cookie):
                    handle.poll(-1)
    for _ in range(3):
        with pytest.raises(nbd.Error):
            cluster.write_export("disk", make_image(3))
        cluster.kill_processes("gateway-0")
        cluster.start_process("gateway-0")
    cluster.assert_contents("disk", make_image(2), gateway="gateway-1")


@pytest.fixture
def snapshot_cluster(make_cluster):
    """Three nodes that hold image 1 as disk@old and image 2 as disk, with no cached data."""
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", IMAGE_SIZE)
    cluster.write_export("disk", make_image(1))
    cluster.run_command("snapshot", "create", "disk@old")
    cluster.write_export("disk", make_image(2))
    for node in NODES:
        wait_until(lambda: has_intact_images(cluster, node), f"{node} stores both images")
    cluster.stop_cluster()
    cluster.resume_cluster()
    cluster.assert_contents("disk", make_image(2))
    cluster.wait_until_healthy()
    return cluster


def has_intact_images(cluster, node):
    store = (cluster.directory / node / "store.data").read_bytes()
    blocks = {store[offset:offset + BLOCK_SIZE] for offset in range(0, len(store), BLOCK_SIZE)}
    return blocks.issuperset(make_blocks(1) + make_blocks(2))


def corrupt_all_blocks(cluster, node):
    corrupt_data_blocks(cluster.directory / node / "store.data", 1 << 30, random.Random(node))
    assert not has_intact_images(cluster, node)


@pytest.mark.parametrize("corrupt_node_count", [1, 2])
def test_reads_return_the_intact_copy(snapshot_cluster, corrupt_node_count):
    for node in NODES[:corrupt_node_count]:
        corrupt_all_blocks(snapshot_cluster, node)
    snapshot_cluster.assert_contents("disk", make_image(2))
    snapshot_cluster.assert_contents("disk@old", make_image(1))


def test_read_without_an_intact_copy_fails(snapshot_cluster):
    for node in NODES:
        corrupt_all_blocks(snapshot_cluster, node)
    for export in ("disk", "disk@old"):
        with snapshot_cluster.open_export(export) as handle, pytest.raises(nbd.Error) as error:
            handle.pread(BLOCK_SIZE, 0)
        assert error.value.errno == "EIO"


def test_scrub_repairs_live_and_snapshot_blocks_without_a_read(snapshot_cluster):
    cluster = snapshot_cluster
    cluster.kill_processes("node-0")
    corrupt_all_blocks(cluster, "node-0")
    with subprocess.Popen([BINARY, "node", "--config", cluster.directory / "config/node-0.toml",
                           "--scrub-interval", "2s"]) as process:
        try:
            wait_until(lambda: has_intact_images(cluster, "node-0"), "node-0 is repaired")
            for node in NODES[1:]:
                corrupt_all_blocks(cluster, node)
            cluster.assert_contents("disk", make_image(2))
            cluster.assert_contents("disk@old", make_image(1))
        finally:
            process.kill()


def read_checkpoint_log_range(cluster, node):
    """Returns the positions of the live pages, from the superblock."""
    with (cluster.directory / node / "store.data").open("rb") as store:
        return range(*struct.unpack_from("<QQ", store.read(BLOCK_SIZE), 52))


def test_scrub_rewrites_a_damaged_checkpoint_before_a_restart_needs_it(snapshot_cluster, tmp_path):
    checkpoint_log_offset = 160 * BLOCK_SIZE  # On a device of 64 MiB.
    cluster = snapshot_cluster
    cluster.kill_processes("node-0")
    log_path = tmp_path / "node-0.log"
    with log_path.open("w") as log, subprocess.Popen(
            [BINARY, "node", "--config", cluster.directory / "config/node-0.toml",
             "--scrub-interval", "1s"], stdout=log, stderr=log) as process:
        try:
            wait_until(lambda: "start_count" in log_path.read_text(), "node-0 has recovered")
            with (cluster.directory / "node-0/store.data").open("r+b", buffering=0) as store:
                store.seek(checkpoint_log_offset
                           + read_checkpoint_log_range(cluster, "node-0").start * BLOCK_SIZE)
                store.write(b"x" * 16 * BLOCK_SIZE)
            wait_until(lambda: "has been rewritten" in log_path.read_text(), "node-0 is repaired")
        finally:
            process.kill()
    cluster.start_process("node-0")
    for node in NODES[1:]:
        corrupt_all_blocks(cluster, node)
    cluster.assert_contents("disk@old", make_image(1))


def try_write(handle, value, offset):
    """Writes one MiB, and returns False for ENOSPC."""
    try:
        handle.pwrite(make_image(value, offset, MIB), offset)
    except nbd.Error as error:
        assert error.errno == "ENOSPC"
        return False
    return True


@pytest.mark.parametrize("release", ["trim", "snapshot_delete"])
def test_full_cluster_restarts_reads_and_resumes_writes(make_cluster, release):
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", 128 * MIB)
    cluster.write_export("disk", make_image(1, size=16 * MIB))
    cluster.run_command("snapshot", "create", "disk@old")
    with cluster.open_export("disk") as handle:
        full_offset = next(offset for offset in range(0, 128 * MIB, MIB)
                           if not try_write(handle, 2, offset))
    assert full_offset > 16 * MIB
    cluster.kill_processes(*cluster.get_processes())
    cluster.resume_cluster()
    cluster.assert_contents("disk@old", make_image(1, size=16 * MIB) + bytes(112 * MIB))
    expected = make_image(2, size=full_offset)
    assert cluster.read_export("disk").startswith(expected)
    with cluster.open_export("disk") as handle:
        if release == "trim":
            handle.trim(16 * MIB, 0)
            expected = bytes(16 * MIB) + expected[16 * MIB:]
        else:
            cluster.run_command("snapshot", "delete", "disk@old")
        for offset in range(full_offset, full_offset + 8 * MIB, MIB):
            wait_until(lambda: try_write(handle, 3, offset), f"offset={offset} is writable")
    expected += make_image(3, full_offset, 8 * MIB)
    cluster.assert_contents("disk", expected.ljust(128 * MIB, b"\0"))


def test_vhost_user_clients_keep_the_promises_during_faults(make_cluster):
    assert run_continuous_faults(
        make_cluster(), duration_seconds=0, seed=1, kinds=["faults"], uses_vhost_user=True)
