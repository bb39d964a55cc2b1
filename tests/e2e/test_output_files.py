"""Commands publish only complete, durable output, and fail cleanly if they cannot."""

import contextlib
import os
import random
import subprocess

import pytest

from support.cluster import (
    BINARY, MIB, TIMEOUT_SECONDS, assert_failure, run_program, run_steadydisk)

VOLUME_BYTES = 48 * MIB
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")


@pytest.fixture(scope="module")
def contents(shared_cluster):
    """Of the volume "disk" and its snapshot "monday". The first MiB is a hole."""
    data = random.randbytes(VOLUME_BYTES - MIB)
    shared_cluster.create_attached_volume("disk", VOLUME_BYTES)
    shared_cluster.write_export("disk", data, MIB)
    shared_cluster.run_command("snapshot", "create", "disk@monday")
    return bytes(MIB) + data


@contextlib.contextmanager
def mount_directory(directory, *command):
    directory.mkdir(exist_ok=True)
    run_program(*command, directory)
    try:
        yield directory
    finally:
        run_program("umount", "--lazy", directory)


@needs_root
def test_file_system_without_rename_flags(shared_cluster, contents, tmp_path):
    """Like NFS, bindfs refuses RENAME_NOREPLACE."""
    (tmp_path / "backing").mkdir()
    with mount_directory(tmp_path / "mount", "bindfs", tmp_path / "backing") as directory:
        shared_cluster.run_command("snapshot", "export", "disk@monday", directory / "stream")
        shared_cluster.run_command("volume", "salvage", "disk", "--output", directory / "image")
    run_steadydisk("snapshot", "verify", tmp_path / "backing/stream")
    assert (tmp_path / "backing/image").read_bytes() == contents


def test_salvage_replaces_the_file_of_an_interrupted_run(shared_cluster, contents, tmp_path):
    (tmp_path / "image.partial").write_bytes(b"x" * MIB)
    (tmp_path / "image.partial").chmod(0o666)
    shared_cluster.run_command("volume", "salvage", "disk", "--output", tmp_path / "image")
    assert (tmp_path / "image").read_bytes() == contents
    assert (tmp_path / "image").stat().st_mode & 0o777 == 0o600


@needs_root
def test_export_after_a_failed_sync_is_durable(shared_cluster, contents, tmp_path):
    """The backup disk is a thin device, whose pool is full during the first export."""
    with mount_directory(tmp_path / "pool", "mount", "-t", "tmpfs", "-osize=200m", "pool") as pool:
        mount_command = ["mount", "-oloop", pool / "disk.img"]
        run_program("mkfs.ext4", "-q", "-b", 4096, pool / "disk.img", "128M")
        run_program("fallocate", "--length", "128M", pool / "disk.img")
        export_arguments = ["snapshot", "export", "disk@monday", tmp_path / "backups/stream"]
        with mount_directory(tmp_path / "backups", *mount_command) as backups:
            run_program("fstrim", backups)
            space = os.statvfs(pool)
            run_program("fallocate", "--length", space.f_bavail * space.f_frsize - 16 * MIB,
                        pool / "filler")
            assert_failure(shared_cluster.run_command(*export_arguments, check=False), "sync")
            (pool / "filler").unlink()
            shared_cluster.run_command(*export_arguments)
        with mount_directory(tmp_path / "backups", *mount_command) as backups:
            run_steadydisk("snapshot", "verify", backups / "stream")


@pytest.mark.parametrize("stream, arguments", [
    ("stdout", ["status", "--json"]), ("stderr", ["volume", "show", "missing"])])
def test_full_output_stream_is_a_failure(shared_cluster, stream, arguments):
    with open("/dev/full", "w") as full_file:
        result = subprocess.run([BINARY, "--config", shared_cluster.config_path, *arguments],
                                timeout=TIMEOUT_SECONDS, **{stream: full_file})
    assert result.returncode == 1
