"""A copy of a node's data directory starts at another address."""

import shutil
import signal

import pytest

from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, create_disk, try_read, wait_until_stored)
from support.cluster import wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay


@pytest.mark.parametrize("has_voter_answered_copy", [False, True])
def test_original_of_a_cloned_node_serves_no_old_data(
        process_cluster: ProcessCluster, has_voter_answered_copy: bool) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0, gateways=0)
    manager_relay = Relay(cluster.stack, cluster.manager_addresses[0])
    original = cluster.add_node(managers=manager_relay.address)
    lagging_node = cluster.add_node(
        managers=cluster.manager_addresses if has_voter_answered_copy else manager_relay.address,
        has_relay=True)
    third_node = cluster.add_node()
    cluster.add_gateway(managers=manager_relay.address)
    cluster.wait_until_joined()
    client = create_disk(cluster, EXTENT_BYTES, OLD_BLOCK)
    wait_until_stored(cluster, BLOCK_BYTES)

    cluster.signal_process(original, signal.SIGSTOP)
    manager_relay.start_partition()
    if not has_voter_answered_copy:
        cluster.relays[lagging_node].start_partition()
    shutil.copytree(cluster.directory / original, cluster.directory / "copy")
    cluster.settings["node-copy"] = {
        **cluster.settings[original], "name": original, "managers": cluster.manager_addresses,
        "listen": f"{cluster.host}:7200", "data_directory": cluster.directory / "copy"}
    cluster.start_process("node-copy")
    wait_until(lambda: "joined the cluster" in cluster.read_log("node-copy"), "the copy joins")
    if has_voter_answered_copy:
        wait_until(lambda: cluster.get_status()["degraded_group_count"] == 0
                   and cluster.get_node_state(original) == "up"
                   and cluster.get_status()["nodes"][0]["address"].endswith(":7200"),
                   "the copy may vote")
        cluster.relays[lagging_node].start_partition()
    is_acknowledged = client.poll_reply(client.start_write(NEW_BLOCK, 0), 30)
    assert is_acknowledged == has_voter_answered_copy
    cluster.kill_processes("manager-0", "node-copy", third_node, "gateway-0")
    cluster.relays[lagging_node].resume_forwarding()
    cluster.signal_process(original, signal.SIGCONT)
    cluster.start_process("gateway-0")

    data = try_read(NbdClient(cluster, "disk"), BLOCK_BYTES)
    # An unacknowledged write may commit when the original resumes.
    assert data in ((None, NEW_BLOCK) if is_acknowledged else (None, OLD_BLOCK, NEW_BLOCK))
