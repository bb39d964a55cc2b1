"""Faults that `status`, `node ok-to-stop` and the alerts report, and the repairs that follow."""

import json
import mmap
import os
import signal
import time
import urllib.request
from pathlib import Path

from known_issues.expectations import STALL_SECONDS, poll_until
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, LIMIT_RATE, NODE_PORTS, create_slow_link, mark_daemons, set_packet_rules)
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, NEW_BLOCK, OLD_BLOCK, attach_volume, create_disk, create_volumes,
    find_manager, find_primary, get_node, get_store_path, is_ok, restart_manager, run_with_timeout,
    wait_until_down)
from support.cluster import MIB, REPOSITORY, run_program, wait_until
from support.journal import SECTOR_HEADER, get_journal_blocks
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay
from support.spares import list_groups, wait_for_heartbeats

STRIPE_UNIT_BYTES = 64 << 10
# A group waits for up to 15 s for a voter or a doubtful write.
RECOVERY_SECONDS = 25


def hang_writes_of_one_device(cluster: ProcessCluster) -> list[set[str]]:
    """Adds five nodes. Returns the voters of each idle group, 20 s after the hang of node-0."""
    for index in range(5):
        cluster.add_node(has_fault_device=index == 0)
    cluster.wait_until_joined()
    names = create_volumes(cluster, 5, 32 * MIB)  # Only the first stays busy.
    clients = [NbdClient(cluster, attach_volume(cluster, name)) for name in names]
    for client in clients:
        client.write_range(os.urandom(MIB))
    cluster.wait_until_healthy()
    time.sleep(3)  # The idle groups finish their writes.
    device = cluster.devices["node-0"]
    for operation in ("write", "flush"):
        device.add_rule("hang", operation, device.all_blocks)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for offset in range(0, MIB, STRIPE_UNIT_BYTES):
            clients[0].write_range(NEW_BLOCK, offset)
        time.sleep(0.1)
    return [set(group["nodes"]) for name in names[1:] for group in list_groups(cluster, name)]


def test_status_does_not_count_copies_on_a_device_whose_writes_hang(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    group_count = sum("node-0" in voters for voters in hang_writes_of_one_device(cluster))

    assert group_count == 0 or not poll_until(lambda: is_ok(cluster), 10), (
        f"health is ok, although {group_count=} have a voter on the hung device")


def test_unfinalized_ok_to_stop_does_not_count_a_device_whose_writes_hang(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_unfinalized_cluster(nodes=0)
    group_count = sum({"node-0", "node-1"} <= voters
                      for voters in hang_writes_of_one_device(cluster))
    cluster.run_command("node", "maintenance", "--host", "host-1", check=False)

    is_approved = poll_until(lambda: cluster.run_command(
        "node", "ok-to-stop", "--host", "host-1", check=False).returncode == 0)
    assert group_count == 0 or not is_approved, (
        f"the stop is approved, although it leaves {group_count=} with one working voter")


def test_status_does_not_count_a_copy_that_is_seconds_behind(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    create_slow_link("10mbit")
    cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB)
    cluster.run_command("volume", "create", "disk", "--size", EXTENT_BYTES, "--stripe-size",
                        EXTENT_BYTES)
    client = NbdClient(cluster, attach_volume(cluster, "disk"))
    client.write_range(OLD_BLOCK)
    cluster.wait_until_healthy()
    primary, (slow_node, backup) = find_primary(cluster)
    set_packet_rules(f"tcp dport {cluster.settings[slow_node]['listen'][-4:]} {LIMIT_RATE}")
    for _ in range(6):
        contents = os.urandom(EXTENT_BYTES)
        for offset in range(0, EXTENT_BYTES, STRIPE_UNIT_BYTES):
            client.write_range(contents[offset:offset + STRIPE_UNIT_BYTES], offset)
    time.sleep(5)
    if cluster.get_status()["degraded_group_count"] > 0:
        return
    cluster.kill_processes(primary, backup)
    set_packet_rules()
    wait_until_down(cluster, primary, backup)
    path = cluster.directory / "salvaged.raw"
    wait_until(lambda: cluster.run_command("volume", "salvage", "disk", "--output", path,
                                           "--allow-inexact", check=False) and path.exists(),
               "the salvage has written an image")

    assert path.read_bytes() == contents, "the third copy lacks writes that are 5 s old"


def test_status_reports_a_node_that_cannot_open_connections(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    mark_daemons(cluster, "node-0")
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", 32 * MIB)
    cluster.wait_until_healthy()
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    time.sleep(STALL_SECONDS)

    assert not is_ok(cluster), "health is ok, although node-0 reaches no other node"


def test_status_is_not_ok_while_a_restarted_manager_cannot_start(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, managers=2)
    name = find_manager(cluster, "standby")
    cluster.wait_until_healthy()
    cluster.kill_processes(name, signal_number=signal.SIGTERM)
    cluster.settings[name]["misspelled_key"] = "20m"
    cluster.start_process(name)
    wait_until(lambda: not cluster.is_running(name), f"{name} has refused its configuration")
    time.sleep(1)

    assert not is_ok(cluster), f"health is ok, with {cluster.get_status()['managers']}"


def test_faulty_node_raises_an_alert(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=4)
    name = cluster.add_node(has_relay=True)
    cluster.settings["exporter-0"] = {
        "name": None, "managers": cluster.manager_addresses, "listen": f"{cluster.host}:7201"}
    cluster.start_process("exporter-0")
    cluster.wait_until_joined()
    cluster.relays[name].start_partition()
    wait_until(lambda: get_node(cluster, name)["fault"] and cluster.is_listening("exporter-0"),
               f"{name} has a fault, and the exporter listens")
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{cluster.host}:7201/metrics") as response:
        samples = [line.rsplit(" ", 1) for line in response.read().decode().splitlines()
                   if f'"{name}"' in line]
    (path := cluster.directory / "rules.json").write_text(json.dumps({
        "rule_files": [str(REPOSITORY / "packaging/monitoring/alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": [{"series": series, "values": " ".join([value] * 21)}
                             for series, value in samples],
            "promql_expr_test": [{
                "expr": f'absent(ALERTS{{node=~"{name}"}})', "eval_time": "20m",
                "exp_samples": [{"labels": "{}", "value": 1}]}]}]}))
    result = run_program("promtool", "test", "rules", path, check=False)

    assert samples and (result.returncode == 0 or "got:" in result.stdout + result.stderr), result
    assert result.returncode != 0, f"no alert names {name}"


def test_status_warns_that_a_dead_device_would_fill_its_sibling(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    for index in range(6):
        cluster.add_node(capacity_bytes=128 * MIB, host=f"host-{index // 2}")
    cluster.wait_until_joined()
    for index in range(4):
        create_disk(cluster, 32 * MIB, os.urandom(32 * MIB), f"disk-{index}")
    wait_until(lambda: cluster.get_status()["degraded_group_count"] == 0, "no group is degraded")
    wait_for_heartbeats(cluster)
    status = cluster.get_status()
    if status["causes"] or status["used_fraction_after_failure"] > 0.85:
        return
    cluster.kill_processes("node-0")
    poll_until(lambda: (statistics := get_node(cluster, "node-1")["statistics"])["used_bytes"]
               > 0.91 * statistics["capacity_bytes"], 2 * STALL_SECONDS)
    result = cluster.run_command("snapshot", "create", "disk-0@after", check=False)

    assert result.returncode == 0, f"without an earlier warning: {result.stderr}"


def test_serving_volume_is_not_reported_as_unavailable(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    relay = Relay(cluster.resource_stack, cluster.manager_addresses[0])
    names = [cluster.add_node(managers=[relay.address]) for _ in range(3)]
    cluster.wait_until_joined()
    client = create_disk(cluster, MIB, OLD_BLOCK)
    relay.start_partition()
    wait_until_down(cluster, *names)
    client.write_range(NEW_BLOCK)

    assert not poll_until(lambda: cluster.get_status()["health"] == "unavailable"), (
        "health is unavailable, although the only volume serves")


def garble_next_journal_block(store_path: Path) -> None:
    with store_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        blocks = get_journal_blocks(len(store) // BLOCK_BYTES)

        def get_position(block: int) -> int:
            return int(SECTOR_HEADER.unpack_from(store, block * BLOCK_BYTES)[0])
        end = last = max(position for position in map(get_position, blocks) if position < 1 << 40)
        while get_position(blocks[end % len(blocks)]) == last:
            end += 1
        # One intact block of a record proves that it is torn, and the first may be padding.
        for position in range(end, end + 3):
            store.seek(blocks[position % len(blocks)] * BLOCK_BYTES)
            store.write(os.urandom(BLOCK_BYTES))
        store.flush()


def test_status_is_ok_only_after_a_damaged_journal_is_repaired(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(capacity_bytes=256 * MIB)
    clients = [create_disk(cluster, 32 * MIB, os.urandom(MIB), f"disk-{index}")
               for index in range(8)]
    nodes = cluster.list_names("node")

    def wait_for_first_ok() -> None:
        deadline = time.monotonic() + 180
        while (status := cluster.get_status())["health"] != "ok" or status["degraded_group_count"]:
            assert time.monotonic() < deadline, status["causes"]

    for index in range(6):
        damaged, late, *others = nodes[index % 4:] + nodes[:index % 4]
        cluster.wait_until_healthy()
        time.sleep(1.5)
        cluster.kill_processes(*nodes)
        garble_next_journal_block(get_store_path(cluster, damaged))
        for name in (damaged, *others):
            cluster.start_process(name)
        time.sleep((0.7, 1.0, 1.4)[index % 3])
        cluster.start_process(late)
        wait_for_first_ok()
        cluster.kill_processes(*nodes)
        for name in (damaged, *others):
            cluster.start_process(name)

        for client in clients:
            client.read_range(MIB // 2, 0, RECOVERY_SECONDS)
        cluster.start_process(late)


def test_dead_host_is_rebuilt_while_another_of_its_rack_keeps_restarting(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=0, manager_settings={"rack_timeout": "5s"})
    for index in range(8):
        cluster.add_node(rack=f"rack-{index % 4}")
    cluster.wait_until_joined()
    for index in range(2):
        create_disk(cluster, 32 * MIB, os.urandom(MIB), f"disk-{index}")
    cluster.wait_until_healthy()
    initial_count = get_node(cluster, "node-0")["replica_count"]
    cluster.kill_processes("node-0")
    for _ in range(5):
        cluster.kill_processes("node-4")
        time.sleep(1)
        cluster.start_process("node-4")
        time.sleep(2.5)

    degraded_count = cluster.get_status()["degraded_group_count"]
    assert degraded_count < max(initial_count, 1), f"{degraded_count=}, {initial_count=}"


def test_clone_leaves_a_node_that_cannot_open_connections(isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    mark_daemons(cluster, "node-0")
    cluster.start_cluster(nodes=5, manager_settings={"member_timeout": "3s"})
    create_disk(cluster, 32 * MIB, os.urandom(4 * MIB))
    cluster.run_command("snapshot", "create", "disk@base")
    cluster.wait_until_healthy()
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    cluster.run_command("volume", "create", "clone", "--from", "disk@base")

    result = run_with_timeout(cluster, "volume", "wait", "clone", timeout_seconds=20)
    assert result.returncode == 0, result.stderr


def test_rebuilt_nodes_of_a_dead_host_are_removed_after_a_manager_restart(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    names = [cluster.add_node(host="large-host") for _ in range(3)]
    cluster.wait_until_joined()
    create_disk(cluster, 32 * MIB, OLD_BLOCK)
    cluster.kill_processes(*names)
    wait_until(lambda: all(node["state"] == "down" and node["replica_count"] == 0
                           and node["spare_count"] == 0 for node in cluster.get_status()["nodes"]
                           if node["name"] in names), "the copies are rebuilt")
    restart_manager(cluster)
    time.sleep(8)  # The new leader waits for the reports of all nodes.

    result = cluster.run_command("node", "remove", names[0], check=False)
    assert result.returncode == 0, result.stderr
