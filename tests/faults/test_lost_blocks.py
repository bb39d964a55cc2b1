"""A block whose only intact copy is on a node that never returns."""

from typing import Callable

import nbd
import pytest

from faults.history import BLOCK_SIZE, encode_block
from support.cluster import MIB, Cluster, assert_failure, wait_until

LOST_BLOCK = 5
LOST_OFFSET = LOST_BLOCK * BLOCK_SIZE


def make_image(value: int) -> bytes:
    return b"".join(encode_block(0, block, value) for block in range(MIB // BLOCK_SIZE))


def wait_for_cause(cluster: Cluster, text: str) -> None:
    wait_until(lambda: any(text in cause for cause in cluster.get_status()["causes"]),
               f"status reports '{text}'")


def assert_only_one_block_fails(cluster: Cluster, export: str) -> None:
    end = LOST_OFFSET + BLOCK_SIZE
    with cluster.open_export(export) as handle:
        assert handle.pread(LOST_OFFSET, 0) == make_image(2)[:LOST_OFFSET]
        assert handle.pread(MIB - end, end) == make_image(2)[end:]
        with pytest.raises(nbd.Error) as error:
            handle.pread(BLOCK_SIZE, LOST_OFFSET)
        assert error.value.errno == "EIO"


def test_lost_block_stops_no_catch_up_or_revert(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", make_image(1))
    cluster.kill_processes("node-2")
    cluster.write_export("disk", make_image(2))
    cluster.run_command("snapshot", "create", "disk@old")
    cluster.write_export("disk", make_image(3))
    # The restart empties the log cache, from which node-2 could receive the intact write.
    cluster.kill_processes("node-0", "node-1")
    with (cluster.directory / "node-0/store.data").open("r+b") as store:
        store.seek(store.read().index(encode_block(0, LOST_BLOCK, 2)) + 100)
        store.write(b"corrupt")
    cluster.start_process("node-0")
    cluster.start_process("node-2")

    wait_for_cause(cluster, f"offsets {LOST_OFFSET}, are corrupt and wait for node-1")
    assert_failure(cluster.run_command("node", "remove", "node-1", check=False), "--force")
    wait_until(lambda: cluster.get_node_state("node-1") == "down", "node-1 is down")
    cluster.run_command("node", "remove", "node-1", "--force")
    wait_for_cause(cluster, f"offsets {LOST_OFFSET}, have no intact copy")
    cluster.run_command("volume", "detach", "disk")
    cluster.run_command("snapshot", "revert", "disk@old")

    (cluster.directory / "node-1/store.data").unlink()
    cluster.start_process("node-1")
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
    assert_only_one_block_fails(cluster, "disk")
    cluster.write_export("disk", encode_block(0, LOST_BLOCK, 2), LOST_OFFSET)
    cluster.assert_contents("disk", make_image(2))
    cluster.run_command("snapshot", "delete", "disk@old")
    cluster.wait_until_healthy()
