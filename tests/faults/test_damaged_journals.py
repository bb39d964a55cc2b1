"""Two nodes whose journals end in an unreadable record."""

import os
from pathlib import Path
from typing import Callable

from faults.history import BLOCK_SIZE
from support.cluster import MIB, Cluster, wait_until

# Of a store of 256 MiB. See docs/internals/store-format.md.
JOURNAL_BLOCKS = range(32, 32 + 512)


def destroy_unused_journal_blocks(store_path: Path) -> None:
    """Overwrites the blocks that still have generation 0, which include that of the next record."""
    with store_path.open("r+b") as store:
        offsets = [block * BLOCK_SIZE for block in JOURNAL_BLOCKS
                   if os.pread(store.fileno(), 8, block * BLOCK_SIZE + 8) == bytes(8)]
        assert offsets
        for offset in offsets:
            os.pwrite(store.fileno(), bytes(BLOCK_SIZE), offset)


def test_status_names_the_nodes_and_a_salvage_restores_the_volume(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="256MiB")
    cluster.create_attached_volume("disk", MIB)
    data = os.urandom(MIB)
    cluster.write_export("disk", data)
    cluster.kill_processes("node-0", "node-1")
    for name in ("node-0", "node-1"):
        destroy_unused_journal_blocks(cluster.directory / name / "store.data")
        cluster.start_process(name)
    cluster.kill_processes("node-2")
    cluster.start_process("node-2")

    wait_until(lambda: any("cannot vote" in cause and "volume salvage" in cause
                           for cause in cluster.get_status()["causes"]), "status names the remedy")
    image_path = cluster.directory / "salvaged.raw"
    report = cluster.query_json("volume", "salvage", "disk", "--output", image_path,
                                "--allow-inexact")
    assert not report["is_exact"]
    assert image_path.read_bytes() == data

    cluster.create_attached_volume("restored", MIB)
    cluster.write_export("restored", data)
    cluster.run_command("volume", "detach", "disk", "--force", check=False)
    cluster.run_command("volume", "delete", "disk")
    cluster.wait_until_healthy()
