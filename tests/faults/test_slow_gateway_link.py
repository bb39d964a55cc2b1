"""A slow link from the nodes to a gateway."""

import os
import select
import time

import nbd

from known_issues.expectations import expect_true
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, LIMIT_RATE, NODE_PORTS, create_slow_link, mark_daemons, set_packet_rules)
from known_issues.steps import create_volumes
from support.cluster import MIB
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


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
