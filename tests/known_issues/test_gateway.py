"""A gateway's NBD server, its reload and its attachments."""

import os
import signal
import time
from typing import Callable

import nbd

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.steps import OLD_BLOCK, create_disk, start_relayed_command
from support.cluster import MIB, TIMEOUT_SECONDS, Cluster
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay


@fails_sometimes
def test_resent_abort_does_not_make_a_later_fence_fail(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=2)
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    cluster.signal_process("gateway-0", signal.SIGSTOP)  # The abort waits for it.
    abort_relay, fence_relay = (Relay(cluster.resource_stack, cluster.manager_addresses[0])
                                for _ in range(2))
    start_relayed_command(cluster, abort_relay, "volume", "migrate", "disk", "--abort")
    time.sleep(1)
    abort_relay.pause_pattern = b"disk"  # It holds the resend that follows the new election.
    cluster.signal_process("manager-0", signal.SIGSTOP)
    time.sleep(3)
    cluster.signal_process("manager-0", signal.SIGCONT)
    poll_until(abort_relay.is_paused)
    cluster.get_status()
    fence_relay.pause_pattern = b"gateway-0"
    fence = start_relayed_command(cluster, fence_relay, "gateway", "fence", "gateway-0")
    poll_until(fence_relay.is_paused)
    for relay in (abort_relay, fence_relay):
        relay.resume_forwarding()
        time.sleep(0.3)

    error = fence.communicate(timeout=TIMEOUT_SECONDS)[1]
    expect_true("another request" not in error, error)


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
