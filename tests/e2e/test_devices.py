"""Stores on a block device and on a copy-on-write file system."""

import fcntl
import os
import subprocess
import threading
from pathlib import Path

import pytest

from support.cluster import BINARY, assert_failure, run_program, run_steadydisk, wait_until

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="loop devices need root")


@pytest.fixture
def block_device(request, tmp_path):
    """The optional parameter is the sector size."""
    image_path = tmp_path / "image"
    run_program("truncate", "--size", "256M", image_path)
    path = run_program("losetup", "--find", "--show", "--sector-size",
                       getattr(request, "param", 512), image_path).stdout.strip()
    yield path
    run_program("losetup", "--detach", path)
    image_path.unlink()


@pytest.fixture
def btrfs_directory(block_device, tmp_path):
    directory = tmp_path / "btrfs"
    directory.mkdir()
    run_program("mkfs.btrfs", "--mixed", block_device)
    result = run_program("mount", "--types", "btrfs", block_device, directory, check=False)
    if "unknown filesystem type" in result.stderr:
        pytest.skip("the kernel has no btrfs")
    result.check_returncode()
    yield directory
    run_program("umount", "--lazy", directory)


def test_node_reserves_a_block_device_without_the_lock_that_udev_takes(block_device, tmp_path):
    run_steadydisk("format", block_device)
    socket_path = tmp_path / "s"
    with subprocess.Popen([BINARY, "node", "--device", block_device, "--listen",
                           f"unix:{socket_path}", "--managers", f"unix:{tmp_path}/m"]) as node:
        try:
            wait_until(socket_path.exists, "the node listens")
            with open(block_device, "rb") as device:
                fcntl.flock(device, fcntl.LOCK_SH | fcntl.LOCK_NB)
            assert_failure(run_steadydisk("format", block_device, "--erase", check=False), "in use")
        finally:
            node.kill()


def test_format_waits_for_the_lock_that_udev_takes(block_device: str) -> None:
    with open(block_device, "rb") as device:
        fcntl.flock(device, fcntl.LOCK_SH)
        threading.Timer(1, device.close).start()
        assert "formatted" in run_steadydisk("format", block_device).stdout


@pytest.mark.parametrize("erased_bytes", [0, 4096])
def test_format_identifies_a_store_by_either_superblock(
        block_device: str, erased_bytes: int) -> None:
    run_steadydisk("format", block_device)
    with open(block_device, "r+b") as device:
        device.write(bytes(erased_bytes))
    assert_failure(run_steadydisk("format", block_device, check=False),
                   "holds a steadydisk store (store_id=", "--erase")


def test_store_has_a_signature_that_stops_mkfs(block_device: str) -> None:
    run_steadydisk("format", block_device)
    assert run_program("blkid", "--probe", block_device, check=False).stdout != ""
    result = run_program("mkfs.btrfs", block_device, check=False)
    assert result.returncode == 1 and "existing filesystem" in result.stderr


def test_node_adds_a_missing_signature(block_device: str, tmp_path: Path) -> None:
    def read_label() -> str:
        return run_program("blkid", "--probe", "--match-tag", "LABEL", "--output", "value",
                           block_device, check=False).stdout.strip()

    run_steadydisk("format", block_device)
    run_program("dd", "if=/dev/zero", f"of={block_device}", "bs=4096", "seek=8", "count=2",
                "conv=fsync")
    assert read_label() == ""
    socket_path = tmp_path / "s"
    with subprocess.Popen([BINARY, "node", "--device", block_device, "--listen",
                           f"unix:{socket_path}", "--managers", f"unix:{tmp_path}/m"]) as node:
        try:
            wait_until(socket_path.exists, "the node listens")
        finally:
            node.kill()
    assert read_label() == "steadydisk"


@pytest.mark.parametrize("block_device", [8192], indirect=True)
def test_format_refuses_large_sectors_before_it_erases(block_device: str) -> None:
    with open(block_device, "r+b") as device:
        device.write(b"data")
    assert_failure(run_steadydisk("format", block_device, "--erase", check=False),
                   "sectors of 8192 bytes")
    with open(block_device, "rb") as device:
        assert device.read(4) == b"data"


def test_store_on_a_full_btrfs_can_be_overwritten(btrfs_directory):
    path = btrfs_directory / "store"
    run_steadydisk("format", path, "--size", "64MiB")
    filling = run_program("dd", "if=/dev/zero", f"of={btrfs_directory}/filler", "bs=1M",
                          "oflag=direct", check=False)
    assert "No space left" in filling.stderr
    run_program("dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=32", "conv=notrunc",
                "oflag=direct,dsync")
    assert "C" in run_program("lsattr", path).stdout.split()[0]


def test_format_refuses_a_copy_on_write_file(btrfs_directory):
    path = btrfs_directory / "store"
    run_program("truncate", "--size", "64M", path)
    assert_failure(run_steadydisk("format", path, check=False), "copy-on-write")
