"""Acknowledged writes that are lost."""

import os
import shutil
import signal
import time

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_usually, poll_until)
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, STRIPE_BYTES, corrupt_data, create_disk,
    fill_first_group, find_primary, pause_during_write, restart_daemon, try_read,
    wait_until_stored)
from support.cluster import MIB, OLD_BINARY
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay


@fails_usually
def test_copy_that_missed_many_takeovers_supplies_its_last_write(
        process_cluster: ProcessCluster) -> None:
    cluster, extent_count = process_cluster, 24
    last_offset = (extent_count - 1) * STRIPE_BYTES + EXTENT_BYTES - BLOCK_BYTES
    cluster.start_cluster(nodes=3, capacity_bytes=192 * MIB)
    client = create_disk(cluster, extent_count * STRIPE_BYTES, OLD_BLOCK)
    lagging_node = find_primary(cluster)[1][0]
    cluster.kill_processes(lagging_node)
    fill_first_group(client, extent_count)
    poll_until(lambda: find_primary(cluster)[0] != lagging_node)
    time.sleep(1.5)  # The manager learns of any takeover during the writes.
    primary, backups = find_primary(cluster)
    holder = next(name for name in backups if name != lagging_node)
    client.write_range(NEW_BLOCK, last_offset)
    cluster.kill_processes(holder)  # Before the commit notice.

    cluster.settings[lagging_node]["network_profile"] = "rate=10Mbit"  # The fill takes 80 s.
    cluster.start_process(lagging_node)
    client.write_range(OLD_BLOCK)

    def count_takeovers() -> int:
        return sum(node["statistics"]["takeover_count"] for node in cluster.get_status()["nodes"]
                   if node["name"] != holder)
    initial_count = count_takeovers()

    def cause_takeovers() -> bool:
        for name in (primary, lagging_node) * 2:
            pause_during_write(cluster, client, name)
        return count_takeovers() >= initial_count + 50
    poll_until(cause_takeovers, 70)
    cluster.kill_processes(primary)
    cluster.erase_disk(primary)
    cluster.start_process(holder)
    cluster.start_process(primary)
    cluster.wait_until_joined()
    client.poll_reply(client.start_write(OLD_BLOCK, 0), STALL_SECONDS)
    del cluster.settings[lagging_node]["network_profile"]
    restart_daemon(cluster, lagging_node)

    with expect_replies():
        expect_true(client.read_range(BLOCK_BYTES, last_offset, 2 * STALL_SECONDS) == NEW_BLOCK,
                    "the last write is lost")


@fails_usually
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
    poll_until(lambda: cluster.get_status()["nodes"][0]["address"].endswith(":7200"))
    is_acknowledged = client.poll_reply(client.start_write(NEW_BLOCK, 0), 2 * STALL_SECONDS)
    cluster.kill_processes("manager-0", "node-copy", third_node, "gateway-0")
    cluster.relays[lagging_node].resume_forwarding()
    cluster.signal_process(original, signal.SIGCONT)
    cluster.start_process("gateway-0")

    data = try_read(NbdClient(cluster, "disk"), BLOCK_BYTES)
    expect_true(not is_acknowledged or data in (None, NEW_BLOCK), "the read returns older data")


@fails_usually
def test_corrupt_log_tail_is_not_dropped_before_upgrade_finalize(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY  # It creates the cluster at version 1.
    cluster.start_cluster(nodes=3)
    restart_daemon(cluster, "manager-0")
    old_data, new_data = os.urandom(8 * BLOCK_BYTES), os.urandom(8 * BLOCK_BYTES)
    client = create_disk(cluster, EXTENT_BYTES, old_data)
    wait_until_stored(cluster, len(old_data))
    primary, (holder, lagging_node) = find_primary(cluster)
    cluster.kill_processes(lagging_node)
    client.write_range(new_data)
    cluster.kill_processes(primary, holder, "gateway-0")
    assert corrupt_data(cluster, holder, new_data[:64]) > 0
    cluster.erase_disk(primary)
    for name in (holder, lagging_node, primary, "gateway-0"):
        cluster.start_process(name)

    data = try_read(NbdClient(cluster, "disk"), len(new_data), timeout_seconds=2 * STALL_SECONDS)
    expect_true(data in (None, new_data), "the read returns older data")
