"""A sparse volume of three 64 GiB segments, compared with a model around their boundaries."""

import random
from pathlib import Path
from typing import Callable

import nbd
import pytest

from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import MIB, Cluster, wait_until

SECTOR_BYTES = 512
SEGMENT_BYTES = 64 << 30
WINDOW_BYTES = 6 * MIB
WINDOW_OFFSETS = [0, *(boundary - WINDOW_BYTES // 2
                       for boundary in (32 * MIB, SEGMENT_BYTES, 2 * SEGMENT_BYTES))]
# Each ends inside a block, and leaves some groups of its last segment without data.
VOLUME_SIZES = [index * SEGMENT_BYTES + (130 << 10) + SECTOR_BYTES for index in range(3)]
Image = dict[int, bytes]  # The contents of each window, by offset.


def change_windows(cluster: Cluster, base: Image, generator: random.Random) -> Image:
    image = {}
    with cluster.open_export("disk") as handle:
        for start in (start for start in WINDOW_OFFSETS if start < handle.get_size()):
            window = bytearray(base.get(start, b"").ljust(
                min(WINDOW_BYTES, handle.get_size() - start), b"\0"))
            for _ in range(60):
                offset = generator.randrange(0, len(window), SECTOR_BYTES)
                size = min(len(window) - offset, generator.randrange(
                    SECTOR_BYTES, generator.choice((8192, 200_000, 2 * MIB)), SECTOR_BYTES))
                if generator.random() < 0.4:
                    window[offset:offset + size] = bytes(size)
                    generator.choice((handle.trim, handle.zero))(size, start + offset)
                else:
                    window[offset:offset + size] = generator.randbytes(size)
                    handle.pwrite(window[offset:offset + size], start + offset)
            image[start] = bytes(window)
    return image


def assert_windows(read_bytes: Callable[[int, int], bytes], image: Image) -> None:
    assert [start for start, data in image.items() if read_bytes(len(data), start) != data] == []


def assert_export(cluster: Cluster, export: str, image: Image) -> None:
    with cluster.open_export(export) as handle:
        assert_windows(handle.pread, image)


def assert_block_status(cluster: Cluster, context: str, base: Image, image: Image) -> None:
    """Each range of "disk" that `context` reports as a hole or as unchanged must equal `base`."""
    handle = nbd.NBD()
    handle.add_meta_context(context)
    handle.connect_uri(cluster.get_nbd_uri("disk"))
    equal_bytes = 0
    for start, data in image.items():
        offset, expected = 0, base.get(start, b"").ljust(len(data), b"\0")
        while offset < len(data):
            entries: list[int] = []
            handle.block_status(len(data) - offset, start + offset,
                                lambda _context, _offset, reply, _error: entries.extend(reply))
            for size, flags in zip(entries[::2], entries[1::2]):
                if bool(flags) == (context == "base:allocation"):
                    is_equal = data[offset:offset + size] == expected[offset:offset + size]
                    assert is_equal, f"{context=} omits a change: {start=} {offset=} {size=}"
                    equal_bytes += size
                offset += size
    assert equal_bytes > 0
    handle.shutdown()


@pytest.mark.parametrize("stripe_size", ["64K", "4M"])
def test_operations_keep_the_data_of_every_segment(
        make_cluster: Callable[[], Cluster], tmp_path: Path, stripe_size: str) -> None:
    cluster = make_cluster()
    cluster.start_cluster(capacity="512MiB")
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "create", "disk", "--size", VOLUME_SIZES[0],
                        "--stripe-size", stripe_size)
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
    generator = random.Random(0)
    images: list[Image] = []
    for index, size_bytes in enumerate(VOLUME_SIZES):
        cluster.run_command("volume", "resize", "disk", "--size", size_bytes)
        cluster.kill_processes(f"node-{index}")
        images.append(change_windows(cluster, images[-1] if images else {}, generator))
        cluster.run_command("snapshot", "create", f"disk@s{index}")
        cluster.start_process(f"node-{index}")
        cluster.run_command("snapshot", "export", f"disk@s{index}", tmp_path / f"stream-{index}",
                            *(["--from", f"s{index - 1}"] if index else []))
        if index > 0:
            cluster.run_command("volume", "resize", "imported", "--size", size_bytes)
        cluster.run_command("snapshot", "import", tmp_path / f"stream-{index}", "imported")
        cluster.wait_until_healthy()

    assert_block_status(cluster, "base:allocation", {}, images[2])
    cluster.run_command("volume", "create", "clone", "--from", "disk@s1")
    cluster.run_command("volume", "attach", "clone", "imported", "--gateway", "gateway-0")
    assert_export(cluster, "clone", images[1])
    for index, image in enumerate(images):
        assert_export(cluster, f"disk@s{index}", image)
        assert_export(cluster, f"imported@s{index}", image)
        assert_block_status(cluster, f"qemu:dirty-bitmap:s{index}", image, images[2])
    cluster.run_command("volume", "wait", "clone")

    cluster.run_command("volume", "detach", "disk", "--force")
    cluster.run_command("snapshot", "revert", "disk@s1")
    reverted_image = {start: images[1].get(start, b"").ljust(len(data), b"\0")
                      for start, data in images[2].items()}
    # Only the nodes know the layout of a detached volume that the backup lacks.
    restore_catalog(cluster, backup_path)
    wait_until(lambda: cluster.run_command("volume", "show", "clone", check=False).returncode == 0,
               "the catalog is merged")
    cluster.wait_until_healthy()
    name, = [volume["name"] for volume in cluster.query_json("volume", "list")
             if volume["name"] not in ("clone", "imported")]
    cluster.run_command("volume", "attach", name, "--gateway", "gateway-0")
    export = cluster.query_json("volume", "show", name)["nbd_export"]
    assert_export(cluster, export, reverted_image)
