"""Faults that `status` does not report."""

from known_issues.expectations import expect_true, fails_sometimes
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, NODE_PORTS, mark_daemons, set_packet_rules)
from known_issues.steps import BLOCK_BYTES, OLD_BLOCK, create_disk, is_ok
from support.cluster import MIB
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


@fails_sometimes
def test_status_reports_a_stalled_read_at_the_destination_of_a_migration(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    mark_daemons(cluster, "gateway-1")
    cluster.start_cluster(nodes=3, gateways=2)
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    client = NbdClient(cluster, "disk", "gateway-1")
    client.read_range(BLOCK_BYTES)
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    assert not client.poll_reply(client.handle.aio_pread(bytearray(BLOCK_BYTES), 0), 10)

    expect_true(not is_ok(cluster), "health is ok, although a read has waited for 10 s")
