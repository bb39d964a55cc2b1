"""The stripe size of volumes, and the operations that depend on it."""

import random
from pathlib import Path

import pytest

from support.cluster import MIB, Cluster, assert_failure, run_program

BLOCK_BYTES = 4096
SMALL_STRIPE_BYTES = 64 * 1024
LARGE_STRIPE_BYTES = 4 * MIB


def get_stripe_size(cluster: Cluster, volume: str) -> int:
    return cluster.query_json("volume", "show", volume)["stripe_size_bytes"]


def change_ranges(cluster: Cluster, volume: str, image: bytearray) -> set[int]:
    """Writes and zeroes unaligned ranges of `volume` and `image`. Returns the written blocks."""
    generator = random.Random(len(image))
    written_blocks: set[int] = set()
    with cluster.open_export(volume) as handle:
        for index in range(90):
            is_zeroing = 40 <= index < 50
            max_size = generator.choice((8192, 200_000, 12 * MIB if is_zeroing else MIB))
            offset = generator.randrange(0, len(image), 512)
            size = min(generator.randrange(512, max_size, 512), len(image) - offset)
            image[offset:offset + size] = bytes(size) if is_zeroing else generator.randbytes(size)
            if is_zeroing:
                handle.zero(size, offset)
                written_blocks.clear()
            else:
                handle.pwrite(image[offset:offset + size], offset)
                written_blocks.update(
                    range(offset // BLOCK_BYTES, (offset + size - 1) // BLOCK_BYTES + 1))
    return written_blocks


def test_default_and_invalid_stripe_sizes(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    for size, expected in (("31M", LARGE_STRIPE_BYTES), ("32M", SMALL_STRIPE_BYTES)):
        cluster.run_command("volume", "create", f"default-{expected}", "--size", size)
        assert get_stripe_size(cluster, f"default-{expected}") == expected
    existing = f"default-{SMALL_STRIPE_BYTES}"
    cluster.run_command("snapshot", "create", f"{existing}@first")
    for arguments in (("invalid", "--size", "32M", "--stripe-size", "128K"),
                      ("invalid", "--size", "32M", "--stripe-size", 2**32 + SMALL_STRIPE_BYTES),
                      ("invalid", "--from", f"{existing}@first", "--stripe-size", "4M"),
                      (existing, "--size", "32M", "--if-not-exists", "--stripe-size", "4M")):
        assert_failure(cluster.run_command("volume", "create", *arguments, check=False),
                       "stripe_size_bytes=")


@pytest.mark.parametrize("stripe_size", [SMALL_STRIPE_BYTES, LARGE_STRIPE_BYTES])
def test_operations_follow_the_layout(cluster: Cluster, tmp_path: Path, stripe_size: int) -> None:
    image = bytearray(200 * 1024 + 512)
    cluster.run_command("volume", "create", "disk", "--size", len(image),
                        "--stripe-size", stripe_size)
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
    change_ranges(cluster, "disk", image)
    cluster.run_command("snapshot", "create", "disk@small")
    image += bytes(70 * MIB)
    cluster.run_command("volume", "resize", "disk", "--size", len(image))
    written_blocks = change_ranges(cluster, "disk", image)
    cluster.run_command("snapshot", "create", "disk@large")
    cluster.assert_contents("disk", bytes(image))

    changes = cluster.query_json("snapshot", "diff", "disk@large", "--from", "small")["ranges"]
    assert written_blocks <= {
        offset // BLOCK_BYTES for change in changes if change["type"] == "data"
        for offset in range(change["offset"], change["offset"] + change["length"], BLOCK_BYTES)}

    cluster.run_command("volume", "create", "clone", "--from", "disk@large")
    cluster.run_command("snapshot", "export", "disk@large", tmp_path / "stream")
    cluster.run_command("snapshot", "import", tmp_path / "stream", "imported")
    for volume in ("clone", "imported"):
        assert get_stripe_size(cluster, volume) == stripe_size
        cluster.run_command("volume", "attach", volume, "--gateway", "gateway-0")
        cluster.assert_contents(volume, bytes(image))

    cluster.run_command("volume", "salvage", "disk", "--output", tmp_path / "salvaged")
    assert (tmp_path / "salvaged").read_bytes() == image
    # qemu-img skips the ranges that the block status reports as holes.
    run_program("qemu-img", "convert", "-f", "raw", cluster.get_nbd_uri("disk"), tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == image
