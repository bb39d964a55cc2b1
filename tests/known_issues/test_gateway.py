"""A gateway's NBD server, its reload and its attachments."""

import os
import re
import select
import signal
import time
from pathlib import Path
from typing import Callable

import nbd

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, LIMIT_RATE, NODE_PORTS, create_slow_link, mark_daemons, set_packet_rules)
from known_issues.steps import OLD_BLOCK, create_disk, create_volumes, start_relayed_command
from support.cluster import MIB, REPOSITORY, TIMEOUT_SECONDS, Cluster
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay

PF_MEMALLOC_NOIO = 0x80000  # The task flag that PR_SET_IO_FLUSHER sets.


def get_resident_kib(cluster: ProcessCluster) -> int:
    status = Path(f"/proc/{cluster.processes['gateway-0'].pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0])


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


@fails_sometimes
def test_reads_share_a_slow_gateway_link(isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    create_slow_link("100mbit")
    set_packet_rules(mark_rule := f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} ct mark set 1")
    mark_daemons(cluster, "gateway-0")
    cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB)
    names = create_volumes(cluster, 48, 32 * MIB)
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    handles = [NbdClient(cluster, name).handle for name in names]
    for handle in handles:
        handle.pwrite(os.urandom(MIB), 0)
    set_packet_rules(mark_rule, f"ct mark 1 tcp sport {NODE_PORTS} {LIMIT_RATE}")
    read_count, deadline = -len(handles), time.monotonic() + 20
    while time.monotonic() < deadline:
        for handle in handles:
            if not handle.aio_in_flight():
                handle.aio_pread(nbd.Buffer(MIB), 0)
                read_count += 1
        by_descriptor = {handle.aio_get_fd(): handle for handle in handles}
        for descriptor in select.select(by_descriptor, [], [], 0.1)[0]:
            by_descriptor[descriptor].poll(0)

    expect_true(read_count >= 46, f"{read_count=} in 20 s, of 230 that the link can carry")


@fails_always
def test_reload_keeps_a_reader_that_waits_for_its_limit(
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


@fails_always
def test_gateway_is_an_io_flusher(process_cluster: ProcessCluster) -> None:
    """Otherwise its allocations can wait for writeback to a kernel NBD device that it serves."""
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    fields = Path(f"/proc/{cluster.processes['gateway-0'].pid}/stat").read_text().split()

    expect_true(int(fields[8]) & PF_MEMALLOC_NOIO, "the gateway has not set PR_SET_IO_FLUSHER")


@fails_always
def test_gateway_unit_is_ordered_before_kubelet() -> None:
    unit = (REPOSITORY / "packaging/systemd/steadydisk-gateway.service.in").read_text()

    expect_true(re.search(r"^Before=.*kubelet", unit, re.M), "no Before= names kubelet")


@fails_sometimes
def test_writes_of_closed_connections_stay_within_the_memory_budget(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    names = create_volumes(cluster, 56, 32 * MIB)
    cluster.run_command("volume", "attach", *names, "--gateway", "gateway-0")
    cluster.kill_processes("node-1", "node-2")
    initial_kib, data = get_resident_kib(cluster), bytearray(b"n" * 32 * MIB)
    for name in names:
        client = NbdClient(cluster, name)
        client.handle.aio_pwrite(data, 0)
        while client.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            if not client.handle.poll(5000):
                return  # The budget holds the write back.
        time.sleep(0.1)
        client.close_connection()

    added_mib = (get_resident_kib(cluster) - initial_kib) >> 10
    expect_true(added_mib <= 1536, f"{added_mib=}, with a budget of 1 GiB")
