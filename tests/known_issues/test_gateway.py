"""A gateway's NBD server, its reload and its attachments."""

import os
from typing import Callable

import nbd

from known_issues.expectations import STALL_SECONDS, expect_replies, fails_always
from support.cluster import MIB, Cluster
from support.nbd_client import NbdClient


@fails_always
def test_reload_keeps_a_reader_with_unread_replies(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", os.urandom(MIB))
    cluster.run_command("volume", "limit", "disk", "--bandwidth", "1MiB")
    client = NbdClient(cluster, "disk")
    cookies = [client.handle.aio_pread(nbd.Buffer(MIB), 0) for _ in range(64)]
    client.poll_reply(cookies[-1], 1)
    cluster.reload_gateway()
    cluster.run_command("volume", "limit", "disk", "--bandwidth", "0")

    with expect_replies():
        for cookie in cookies:
            client.wait_for_reply(cookie, STALL_SECONDS)
