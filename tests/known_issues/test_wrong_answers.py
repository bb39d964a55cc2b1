"""Commands and requests that report something untrue."""

import contextlib
import os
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
