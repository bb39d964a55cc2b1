"""A gateway's exports: their changes, their users and their stalls."""

import os
import random
import re
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import nbd

from known_issues.expectations import STALL_SECONDS, expect_replies, expect_success, expect_true
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, NODE_PORTS, mark_daemons, set_packet_rules)
from known_issues.steps import (
    BLOCK_BYTES, OLD_BLOCK, add_relayed_gateway, attach_volume, create_disk, create_volumes,
    get_first_group, start_program)
from support.cluster import (
    BINARY, MIB, REPOSITORY, TIMEOUT_SECONDS, Cluster, connect_new_client, wait_until)
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.tls import NBD_OPTION_MAGIC

NBD_OPT_INFO = 6
CAP_SYS_RESOURCE = 24
PF_MEMALLOC_NOIO = 0x80000  # The task flag that PR_SET_IO_FLUSHER sets.


def test_diff_has_a_block_that_was_written_and_then_trimmed(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    client = create_disk(cluster, 4 * MIB)
    cluster.run_command("snapshot", "create", "disk@full")
    client.write_range(OLD_BLOCK, MIB)
    cluster.run_command("snapshot", "create", "disk@monday")
    client.handle.trim(BLOCK_BYTES, MIB)
    cluster.run_command("snapshot", "create", "disk@tuesday")

    def get_diff(snapshot: str) -> str:
        return str(cluster.run_command("snapshot", "diff", snapshot, "--from", "full").stdout)
    assert str(MIB) in get_diff("disk@monday")
    expect_true(str(MIB) in get_diff("disk@tuesday"), f"the diff omits offset={MIB}")


def test_new_gateway_admits_plain_names_after_an_etcd_pause(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    for index, pause_seconds in enumerate((2, 1.7, 2, 2.2, 2, 1.8)):
        cluster.signal_process("etcd-0", signal.SIGSTOP)
        gateway = cluster.add_gateway()
        time.sleep(pause_seconds)
        cluster.signal_process("etcd-0", signal.SIGCONT)
        cluster.wait_until_joined()
        cluster.create_attached_volume(f"disk-{index}", MIB, gateway)

        with expect_replies():
            connect_new_client(cluster.get_nbd_socket(gateway), f"disk-{index}").shutdown()


def repeat_info_queries(socket_path: str, export: bytes, duration_seconds: float) -> None:
    payload = struct.pack(">I", len(export)) + export + b"\0\0"
    query = struct.pack(">QII", NBD_OPTION_MAGIC, NBD_OPT_INFO, len(payload)) + payload
    acknowledgement = struct.pack(">III", NBD_OPT_INFO, 1, 0)
    deadline = time.monotonic() + duration_seconds
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(TIMEOUT_SECONDS)
        connection.connect(socket_path)
        connection.sendall(struct.pack(">I", 3))
        while time.monotonic() < deadline:
            connection.sendall(query * 500)
            replies = b""
            while replies.count(acknowledgement) < 500:
                if not (data := connection.recv(MIB)):
                    return  # The server may limit the options of a handshake.
                replies += data


def test_finished_snapshot_queries_do_not_delay_another_volume(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, capacity_bytes=512 * MIB)
    for name in create_volumes(cluster, 2, 1 << 40):
        attach_volume(cluster, name)
    cluster.run_command("snapshot", "create", "--all", "first")
    repeat_info_queries(cluster.get_nbd_socket(), b"disk-0@first", 8)
    client = NbdClient(cluster, "disk-1@first")

    with expect_replies():
        client.read_range(BLOCK_BYTES, 0, 10)


def test_reload_refuses_a_removed_vhost_user_directory(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    name = cluster.add_gateway(vhost_user_directory=cluster.directory / "sockets")
    cluster.wait_until_joined()
    cluster.create_attached_volume("disk", MIB)
    del cluster.settings[name]["vhost_user_directory"]
    successor = start_program(cluster, *cluster.prepare_command(name), "--take-over")
    wait_until(lambda: successor.poll() is not None or not cluster.is_running(name),
               "one of the two processes has exited")

    expect_true(cluster.is_running(name), "the successor has taken over")


def test_destination_finds_a_moved_group_without_a_manager(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=6, manager_settings={"rebalance_delay": "1s"})
    relay = add_relayed_gateway(cluster)
    create_disk(cluster, 4 * MIB, OLD_BLOCK)
    cluster.run_command("volume", "migrate", "disk", "--to", "gateway-1")
    client = NbdClient(cluster, "disk", "gateway-1")
    client.read_range(BLOCK_BYTES)
    relay.start_partition()
    old_nodes = get_first_group(cluster)["nodes"]
    cluster.run_command("node", "drain", *old_nodes)
    cluster.kill_processes(*old_nodes)

    with expect_replies():
        assert client.read_range(BLOCK_BYTES, 0, STALL_SECONDS) == OLD_BLOCK


def test_snapshot_deletion_respects_a_reader_on_a_silent_gateway(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, gateways=0)
    relay = add_relayed_gateway(cluster)
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("snapshot", "create", "disk@first")
    reader = NbdClient(cluster, "disk@first")
    reader.read_range(len(OLD_BLOCK))
    relay.start_partition()
    cluster.kill_processes("manager-0")
    cluster.start_process("manager-0")
    wait_until(lambda: cluster.get_status()["gateways"][0]["state"] == "down", "it is down")
    assert reader.read_range(len(OLD_BLOCK)) == OLD_BLOCK

    result = cluster.run_command("snapshot", "delete", "disk@first", check=False)
    expect_true(result.returncode != 0, "the snapshot is deleted without --force")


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

    expect_true(cluster.get_status()["health"] != "ok",
                "health is ok, although a read has waited for 10 s")


def test_status_reports_a_stalled_read_of_a_snapshot(isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    mark_daemons(cluster, "gateway-1")
    cluster.start_cluster(nodes=3, gateways=2)
    create_disk(cluster, MIB, OLD_BLOCK)
    cluster.run_command("snapshot", "create", "disk@first")
    cluster.run_command("volume", "attach", "disk@first", "--gateway", "gateway-1")
    client = NbdClient(cluster, "disk@first", "gateway-1")
    client.read_range(BLOCK_BYTES)
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    client.handle.aio_pread(bytearray(BLOCK_BYTES), 0)

    wait_until(lambda: any("snapshot disk@first is stalled" in cause
                           for cause in cluster.get_status()["causes"]), "status has the alarm")
    assert cluster.get_status()["health"] != "ok"


def test_gateway_is_an_io_flusher(process_cluster: ProcessCluster) -> None:
    """Otherwise its allocations can wait for writeback to a kernel NBD device that it serves."""
    cluster = process_cluster
    cluster.start_cluster(nodes=0)
    directory = Path(f"/proc/{cluster.processes['gateway-0'].pid}")
    capabilities = int(re.findall(r"CapEff:\s+(\w+)", (directory / "status").read_text())[0], 16)

    if capabilities >> CAP_SYS_RESOURCE & 1:
        assert int((directory / "stat").read_text().split()[8]) & PF_MEMALLOC_NOIO
    else:
        assert "PR_SET_IO_FLUSHER" in cluster.read_log("gateway-0")


def test_gateway_unit_is_ordered_before_kubelet() -> None:
    unit = (REPOSITORY / "packaging/systemd/steadydisk-gateway.service.in").read_text()

    expect_true(re.search(r"^Before=.*kubelet", unit, re.M), "no Before= names kubelet")


def test_reload_keeps_a_reader_that_waits_for_its_limit(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3, capacity="64MiB")
    cluster.create_attached_volume("disk", MIB)
    cluster.run_command("volume", "limit", "disk", "--bandwidth", "1MiB")
    client = NbdClient(cluster, "disk")
    cookies = [client.handle.aio_pread(nbd.Buffer(MIB), 0) for _ in range(32)]
    with ThreadPoolExecutor() as executor:
        replies = executor.submit(lambda: [client.wait_for_reply(cookie) for cookie in cookies])
        cluster.reload_gateway()
        replies.result()


def get_resident_kib(cluster: ProcessCluster) -> int:
    status = Path(f"/proc/{cluster.processes['gateway-0'].pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0])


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


def test_increment_omits_the_holes_of_wide_trims(cluster: Cluster) -> None:
    size_bytes = 16 << 30
    cluster.create_attached_volume("disk", size_bytes)
    blocks = random.Random(1).sample(range(size_bytes // BLOCK_BYTES), 256)
    kept_offsets, trimmed_offsets = ([block * BLOCK_BYTES for block in blocks[start:end]]
                                     for start, end in ((0, 2), (2, None)))
    with cluster.open_export("disk") as handle:
        for offset in kept_offsets + trimmed_offsets[:2]:
            handle.pwrite(OLD_BLOCK, offset)
        cluster.run_command("snapshot", "create", "disk@base")
        for offset in trimmed_offsets:
            handle.pwrite(OLD_BLOCK, offset)
        for offset in trimmed_offsets:
            handle.trim(BLOCK_BYTES, offset)
    cluster.run_command("snapshot", "create", "disk@next")
    full, increment = cluster.directory / "full", cluster.directory / "increment"
    cluster.run_command("snapshot", "export", "disk@base", full)
    cluster.run_command("snapshot", "export", "disk@next", increment, "--from", "base")
    assert increment.stat().st_size < 1024

    for stream in (full, increment):
        cluster.run_command("snapshot", "import", stream, "copy")
    cluster.run_command("volume", "attach", "copy", "--gateway", "gateway-0")
    with cluster.open_export("copy") as handle:
        for offset in kept_offsets:
            assert handle.pread(BLOCK_BYTES, offset) == OLD_BLOCK
        for offset in trimmed_offsets:
            assert handle.pread(BLOCK_BYTES, offset) == bytes(BLOCK_BYTES)


def test_encrypted_volume_imports_a_trim_of_the_partial_last_block_of_its_base(
        cluster: Cluster, make_cluster: Callable[[str], Cluster]) -> None:
    cluster.create_attached_volume("disk", MIB + 512)
    cluster.write_export("disk", b"a" * (MIB + 512))
    cluster.run_command("snapshot", "create", "disk@base")
    cluster.run_command("volume", "resize", "disk", "--size", 2 * MIB)
    with cluster.open_export("disk") as handle:
        handle.trim(MIB, MIB)
    cluster.run_command("snapshot", "create", "disk@next")
    full, increment = cluster.directory / "full", cluster.directory / "increment"
    cluster.run_command("snapshot", "export", "disk@base", full)
    cluster.run_command("snapshot", "export", "disk@next", increment, "--from", "base")

    target = make_cluster("target")
    target.start_cluster(nodes=3, capacity="64MiB", tls=True, is_encrypted=True)
    target.run_command("snapshot", "import", full, "disk")
    target.run_command("volume", "resize", "disk", "--size", 2 * MIB)
    target.run_command("snapshot", "import", increment, "disk")
    target.run_command("volume", "attach", "disk", "--gateway", "gateway-0")
    target.assert_contents("disk", b"a" * MIB + bytes(MIB))


def test_stalled_export_keeps_its_snapshot(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, capacity_bytes=128 * MIB)
    create_disk(cluster, 48 * MIB, os.urandom(48 * MIB))
    cluster.run_command("snapshot", "create", "disk@monday")
    os.mkfifo(path := cluster.directory / "pipe")
    start_program(cluster, "sh", "-c", 'exec "$@" >"$0"', path, BINARY, "--config",
                  cluster.config_path, "snapshot", "export", "disk@monday", "-")
    assert cluster.stack.enter_context(path.open("rb")).read(MIB)
    time.sleep(62)  # An export holds its snapshot for 60 s after each renewal.

    result = cluster.run_command("snapshot", "delete", "disk@monday", check=False)
    expect_true(result.returncode != 0, "the snapshot is deleted without --force")


def test_closed_snapshot_connection_blocks_no_deletion_after_a_gateway_crash(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("db", MIB)
    cluster.run_command("snapshot", "create", "db@monday")
    handle = connect_new_client(cluster.get_nbd_socket(), "db@monday")
    handle.pread(4096, 0)
    time.sleep(1.5)  # The gateway stores its record of the reader.
    handle.shutdown()
    cluster.kill_processes("gateway-0")
    cluster.start_process("gateway-0")
    cluster.wait_until_joined()
    time.sleep(2)

    expect_success(cluster.run_command("snapshot", "delete", "db@monday", check=False))
