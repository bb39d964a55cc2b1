"""Real NBD clients on a volume and on its snapshot."""

import filecmp
import json
import random
import uuid

import pytest

from support.cluster import MIB, run_program

VOLUME_BYTES = 24 * MIB


@pytest.fixture
def volume(shared_cluster):
    name = f"volume-{uuid.uuid4().hex}"
    shared_cluster.create_attached_volume(name, VOLUME_BYTES)
    return name


@pytest.fixture
def image(tmp_path):
    """A sparse raw image with unaligned data that crosses an extent boundary."""
    path = tmp_path / "source.raw"
    generator = random.Random(1)
    with path.open("wb") as file:
        file.truncate(VOLUME_BYTES)
        for offset, size in [(0, MIB), (3 * MIB + 512, 6 * MIB), (VOLUME_BYTES - 1536, 1536)]:
            file.seek(offset)
            file.write(generator.randbytes(size))
    return path


def freeze_volume(cluster, volume):
    """Snapshots `volume`, overwrites it, and returns the snapshot's URI."""
    cluster.run_command("snapshot", "create", f"{volume}@frozen")
    cluster.write_export(volume, b"\xee" * VOLUME_BYTES)
    return cluster.get_nbd_uri(f"{volume}@frozen")


def run_qemu_io(uri, commands, *options, check=True):
    arguments = [argument for command in commands for argument in ("-c", command)]
    return run_program("qemu-io", "-f", "raw", *options, *arguments, uri, check=check)


def test_qemu_img_converts_and_compares(shared_cluster, volume, image, tmp_path):
    uri = shared_cluster.get_nbd_uri(volume)
    compare = ["qemu-img", "compare", "-f", "raw", "-F", "raw", image]
    shared_cluster.write_export(volume, b"\x55" * VOLUME_BYTES)
    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)
    run_program(*compare, uri)

    snapshot_uri = freeze_volume(shared_cluster, volume)
    run_program(*compare, snapshot_uri)
    assert run_program(*compare, uri, check=False).returncode == 1
    run_program("qemu-img", "convert", "-f", "raw", "-O", "raw", snapshot_uri, tmp_path / "copy")
    assert filecmp.cmp(image, tmp_path / "copy", shallow=False)


def test_qemu_io_verifies_patterns(shared_cluster, volume):
    uri = shared_cluster.get_nbd_uri(volume)
    reads = ["read -P 1 0 512", "read -P 2 512 1024", "read -P 1 1536 2560", "read -P 0 4k 8k",
             "read -P 0 1M 1M", "read -P 3 4095k 2k", "read -P 1 5M 3M", "read -P 0 8M 16M"]
    run_qemu_io(uri, ["write -P 1 0 8M", "write -P 2 512 1024", "write -z 4k 8k", "discard 1M 1M",
                      "write -f -P 3 4095k 2k", "flush", *reads], "-d", "unmap")

    snapshot_uri = freeze_volume(shared_cluster, volume)
    run_qemu_io(snapshot_uri, reads, "-r")
    assert run_qemu_io(uri, reads, check=False).returncode != 0
    assert run_qemu_io(snapshot_uri, ["write 0 4k"], check=False).returncode != 0


def test_nbdcopy_copies_in_both_directions(shared_cluster, volume, image, tmp_path):
    uri = shared_cluster.get_nbd_uri(volume)
    shared_cluster.write_export(volume, b"\x55" * VOLUME_BYTES)
    run_program("nbdcopy", "--flush", image, uri)
    run_program("nbdcopy", uri, tmp_path / "volume.raw")
    run_program("nbdcopy", freeze_volume(shared_cluster, volume), tmp_path / "snapshot.raw")
    assert filecmp.cmp(image, tmp_path / "volume.raw", shallow=False)
    assert filecmp.cmp(image, tmp_path / "snapshot.raw", shallow=False)


def test_nbdinfo_reports_properties_and_allocation(shared_cluster, volume):
    def query_nbdinfo(*arguments):
        return json.loads(run_program("nbdinfo", "--json", *arguments).stdout)

    def list_data_ranges(uri):
        return [(extent["offset"], extent["length"])
                for extent in query_nbdinfo("--map", uri) if extent["type"] == 0]

    uri = shared_cluster.get_nbd_uri(volume)
    shared_cluster.write_export(volume, b"\x01" * MIB, offset=5 * MIB)
    assert list_data_ranges(uri) == [(5 * MIB, MIB)]
    export = query_nbdinfo(uri)["exports"][0]
    expected = {"export-size": VOLUME_BYTES, "is_read_only": False, "can_flush": True,
                "can_fua": True, "can_trim": True, "can_zero": True, "can_multi_conn": True,
                "block_size_minimum": 512, "block_size_preferred": 4096,
                "block_size_maximum": 32 * MIB}
    assert {key: export[key] for key in expected} == expected

    snapshot_uri = freeze_volume(shared_cluster, volume)
    assert query_nbdinfo(snapshot_uri)["exports"][0]["is_read_only"]
    assert list_data_ranges(snapshot_uri) == [(5 * MIB, MIB)]
    listing = query_nbdinfo("--list", shared_cluster.get_nbd_uri(""))
    assert {volume, f"{volume}@frozen"} <= {entry["export-name"] for entry in listing["exports"]}


@pytest.mark.parametrize("block_size", ["8k", "1536"])
def test_fio_verifies_random_writes(shared_cluster, volume, block_size, tmp_path):
    def run_fio(uri, *options, check=True):
        return run_program(
            "fio", "--name=verify", "--ioengine=nbd", f"--uri={uri}", f"--bs={block_size}",
            "--size=6m", "--offset=3m", "--iodepth=16", "--verify=crc32c", "--verify_fatal=1",
            *options, check=check, cwd=tmp_path)

    uri = shared_cluster.get_nbd_uri(volume)
    run_fio(uri, "--rw=randwrite")
    run_fio(freeze_volume(shared_cluster, volume), "--rw=read")
    assert run_fio(uri, "--rw=read", check=False).returncode != 0


def test_largest_request_round_trips(shared_cluster):
    data = random.Random(2).randbytes(32 * MIB)
    shared_cluster.create_attached_volume("large", 40 * MIB)
    with shared_cluster.open_export("large") as handle:
        handle.pwrite(data, 512)
        is_equal = handle.pread(len(data), 512) == data
    assert is_equal
