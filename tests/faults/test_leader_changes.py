"""Commands that follow a change of the leading manager."""

import os
import signal
import time

from e2e.test_name_resolution import RESOLVER_FILES, SERVER_FAILURE, NameServer
from known_issues.expectations import expect_success, expect_true, poll_until
from known_issues.steps import (
    OLD_BLOCK, create_disk, find_manager, run_with_timeout, start_relayed_command, wait_until_down)
from support.cluster import MIB, TIMEOUT_SECONDS
from support.process_cluster import ProcessCluster
from support.relay import Relay


def test_snapshots_succeed_after_a_host_fails_during_a_drain(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0, managers=2,
                          manager_settings={"rebalance_delay": "1s", "node_timeout": "3s"})
    for index in range(6):
        cluster.add_node(host=f"host-{index // 2}")
    cluster.wait_until_joined()
    for index in range(8):
        create_disk(cluster, 32 * MIB, os.urandom(MIB // 2), f"disk-{index}")
    cluster.wait_until_healthy()
    leader = find_manager(cluster, "leader")
    time.sleep(2)
    # The pause of the drain's target keeps each move between its record and its commit.
    cluster.signal_process("node-1", signal.SIGSTOP)
    cluster.run_command("node", "drain", "node-0", "--no-wait")
    time.sleep(0.4)
    cluster.kill_processes(leader, "node-4", "node-5")
    cluster.signal_process("node-1", signal.SIGCONT)
    wait_until_down(cluster, "node-4", "node-5")

    expect_success(cluster.run_command("snapshot", "create", "--all", "first", check=False))


def start_cluster_with_node_names(cluster: ProcessCluster) -> NameServer:
    name_server = NameServer(cluster.host)
    cluster.resource_stack.enter_context(name_server.socket)
    for name, text in zip(RESOLVER_FILES, (f"nameserver {cluster.host}", "", "hosts: files dns")):
        (cluster.directory / name).write_text(text + "\n")
    mounts = "".join(f'mount --bind "$0/{name}" /etc/{name}; ' for name in RESOLVER_FILES)
    for name in ("manager-0", "manager-1", "gateway-0", "node-0", "node-1", "node-2"):
        cluster.command_prefixes[name] = [
            "unshare", "--mount", "sh", "-ec", mounts + 'exec "$@"', str(cluster.directory)]
    cluster.start_cluster(nodes=0, managers=2)
    for index in range(3):
        cluster.add_node(advertise=f"node-{index}.test:{7101 + index}")
    cluster.wait_until_joined()
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("snapshot", "create", "disk@before")
    return name_server


def test_snapshot_succeeds_after_a_manager_failover_without_dns(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    name_server = start_cluster_with_node_names(cluster)
    find_manager(cluster, "standby")
    name_server.response_code = SERVER_FAILURE
    cluster.kill_processes(find_manager(cluster, "leader"))
    cluster.get_status()

    expect_success(run_with_timeout(cluster, "snapshot", "create", "disk@after"))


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


def test_snapshot_succeeds_after_a_manager_restart_without_dns(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    start_cluster_with_node_names(cluster).response_code = SERVER_FAILURE
    cluster.kill_processes("manager-0", "manager-1")
    cluster.start_process("manager-0")
    cluster.get_status()

    expect_success(run_with_timeout(cluster, "snapshot", "create", "disk@after"))
