"""A copy of a node's data directory starts at another address."""

import shutil
import signal

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, try_read, wait_until_stored)
from support.cluster import wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay


def test_original_of_a_cloned_node_serves_no_old_data(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0, gateways=0)
    manager_relay = Relay(cluster.stack, cluster.manager_addresses[0])
    original = cluster.add_node(managers=manager_relay.address)
    lagging_node = cluster.add_node(managers=manager_relay.address, has_relay=True)
    third_node = cluster.add_node()
    cluster.add_gateway(managers=manager_relay.address)
    cluster.wait_until_joined()
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    wait_until_stored(cluster, BLOCK_BYTES)

    cluster.signal_process(original, signal.SIGSTOP)
    manager_relay.start_partition()
    cluster.relays[lagging_node].start_partition()
    shutil.copytree(cluster.directory / original, cluster.directory / "copy")
    cluster.settings["node-copy"] = {
        **cluster.settings[original], "name": original, "managers": cluster.manager_addresses,
        "listen": f"{cluster.host}:7200", "data_directory": cluster.directory / "copy"}
    cluster.start_process("node-copy")
    wait_until(lambda: "with a copy of its store" in cluster.read_log("manager-0"),
               "the manager admits the copy")
    is_acknowledged = client.poll_reply(client.start_write(NEW_BLOCK, 0), 5)
    cluster.kill_processes("manager-0", "node-copy", third_node, "gateway-0")
    cluster.relays[lagging_node].resume_forwarding()
    cluster.signal_process(original, signal.SIGCONT)
    cluster.start_process("gateway-0")

    data = try_read(NbdClient(cluster, "disk"), BLOCK_BYTES)
    assert not is_acknowledged or data in (None, NEW_BLOCK)
