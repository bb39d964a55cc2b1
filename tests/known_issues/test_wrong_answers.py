"""Commands and requests that report something untrue."""

import contextlib
import os
import random
import struct

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_always
def test_write_of_an_open_old_connection_does_not_follow_its_resend(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    old_client = create_disk(cluster, EXTENT_BYTES)
    descriptor = old_client.handle.aio_get_fd()
    os.set_blocking(descriptor, True)
    request = struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, BLOCK_BYTES) + OLD_BLOCK
    new_client = NbdClient(cluster, "disk")
    new_client.write_range(OLD_BLOCK)
    new_client.write_range(NEW_BLOCK)
    with contextlib.suppress(ConnectionError):
        os.write(descriptor, request)  # A proxy has delayed all of it.
        os.read(descriptor, 1)

    expect_true(new_client.read_range(BLOCK_BYTES) == NEW_BLOCK, "the old write has landed last")


@fails_always
def test_diff_lists_at_most_one_range_for_each_trim(process_cluster: ProcessCluster) -> None:
    cluster, size_bytes, trim_count = process_cluster, 16 << 30, 256
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", size_bytes)
    cluster.run_command("snapshot", "create", "disk@base")
    blocks = random.Random(1).sample(range(size_bytes // BLOCK_BYTES), trim_count)
    with cluster.open_export("disk") as handle:
        for block in blocks:
            handle.pwrite(OLD_BLOCK, block * BLOCK_BYTES)
        for block in blocks:
            handle.trim(BLOCK_BYTES, block * BLOCK_BYTES)
    cluster.run_command("snapshot", "create", "disk@next")

    ranges = cluster.query_json("snapshot", "diff", "disk@next", "--from", "base")["ranges"]
    expect_true(len(ranges) <= trim_count, f"{len(ranges)=} with {trim_count=}")
