"""An NBD connection whose write waits for the gateway's memory budget."""

import signal
import time

from known_issues.expectations import STALL_SECONDS, expect_replies
from known_issues.steps import NEW_BLOCK
from support.cluster import MIB
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def test_newer_writer_does_not_close_a_connection_that_waits_for_memory(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", 32 * MIB)
    *readers, guest = [NbdClient(cluster, "disk") for _ in range(34)]
    for node in cluster.list_names("node"):
        cluster.signal_process(node, signal.SIGSTOP)
    buffer = bytearray(32 * MIB)
    for reader in readers:
        reader.handle.aio_pread(buffer, 0)
    time.sleep(0.5)
    cookie = guest.start_write(bytes(160 << 10), 0)
    guest.poll_reply(cookie, 0.5)
    newer_client = NbdClient(cluster, "disk")
    newer_client.start_write(NEW_BLOCK, MIB)

    with expect_replies():
        guest.poll_reply(cookie, STALL_SECONDS)
