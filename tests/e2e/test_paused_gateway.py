"""A paused gateway keeps its identity."""

import signal

from support.cluster import MIB, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster


def test_duplicate_does_not_replace_a_paused_gateway(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", MIB)
    client = NbdClient(cluster, "disk")
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "down", "it is down")
    duplicate = cluster.add_gateway(name="gateway-0")
    wait_until(lambda: "another running process" in cluster.read_log(duplicate),
               "the duplicate is refused")
    cluster.signal_process("gateway-0", signal.SIGCONT)
    client.write_range(b"a" * 4096)
