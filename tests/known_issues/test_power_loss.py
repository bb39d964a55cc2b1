"""Power losses after which intact data is not served."""

import os
import struct
import time

import nbd
import pytest

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, NODE_PORTS, mark_daemons, set_packet_rules)
from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, OLD_BLOCK, create_disk, create_volumes
from support.cluster import MIB, run_steadydisk, wait_until
from support.fault_device import FaultDevice
from support.journal import SECTOR_HEADER
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster

OLD_DATA, NEW_DATA = b"o" * 2 * BLOCK_BYTES, b"n" * 2 * BLOCK_BYTES
# A group waits for up to 15 s for a voter or a doubtful write.
RECOVERY_SECONDS = 25


def start_cluster_with_saved_data(cluster: ProcessCluster) -> NbdClient:
    cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB, has_fault_device=True)
    for device in cluster.devices.values():
        device.set_delay(0.0003)  # A store inlines no data on a device that takes under 100 us.
    client = create_disk(cluster, EXTENT_BYTES)
    for _ in range(300):
        client.write_range(OLD_DATA)
    cluster.wait_until_healthy()
    return client


def interrupt_first_record(device: FaultDevice, block_index: int) -> None:
    """Keeps the oldest unflushed record up to `block_index`, and garbles that block."""
    def read_block(block: int) -> bytes:
        return device.image[block * BLOCK_BYTES:(block + 1) * BLOCK_BYTES]
    written = {block: read_block(block) for block in device.journal}
    device.discard_unflushed_writes(device.all_blocks)
    headers = sorted((SECTOR_HEADER.unpack_from(data), block) for block, data in written.items()
                     if data != read_block(block))
    blocks = [block for header, block in headers if header[0] == headers[0][0][0]]
    written[blocks[block_index]] = os.urandom(BLOCK_BYTES)
    for block in [*blocks[:block_index], blocks[block_index]]:
        device.image[block * BLOCK_BYTES:(block + 1) * BLOCK_BYTES] = written[block]


def cut_power_during_write(cluster: ProcessCluster, client: NbdClient, block_index: int) -> None:
    time.sleep(1)  # The records of earlier writes become durable.
    for device in cluster.devices.values():
        device.add_rule("hang", "write", device.journal)
    client.start_write(NEW_DATA, 0)
    wait_until(lambda: all(device.get_match_count() for device in cluster.devices.values()),
               "each device has a journal write in flight")
    cluster.kill_processes(*cluster.devices, "gateway-0")
    for name, device in cluster.devices.items():
        device.clear_rules()
        interrupt_first_record(device, block_index)
        cluster.start_process(name)
    cluster.start_process("gateway-0")


@fails_always
def test_idle_volume_serves_after_a_power_loss_garbles_the_first_sector_of_a_record(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = start_cluster_with_saved_data(cluster)
    create_disk(cluster, EXTENT_BYTES, OLD_BLOCK, "idle").close_connection()
    cut_power_during_write(cluster, client, 0)
    client = NbdClient(cluster, "idle")

    with expect_replies():
        assert client.read_range(BLOCK_BYTES, 0, RECOVERY_SECONDS) == OLD_BLOCK


@fails_sometimes
def test_saved_blocks_survive_a_power_loss_that_garbles_the_last_sector_of_a_record(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cut_power_during_write(cluster, start_cluster_with_saved_data(cluster), -1)
    client = NbdClient(cluster, "disk")

    with expect_replies():
        assert client.read_range(len(OLD_DATA), 0, RECOVERY_SECONDS) in (OLD_DATA, NEW_DATA)


def get_checkpoint_pages(device: FaultDevice) -> range:
    """Returns the live positions of the checkpoint log. superblock.h has the layout."""
    return range(*struct.unpack_from("<QQ", device.image, 12 + 5 * 8))


@fails_always
def test_volume_survives_one_bad_checkpoint_page_on_each_of_two_nodes(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = start_cluster_with_saved_data(cluster)
    devices = [cluster.devices["node-0"], cluster.devices["node-1"]]

    def have_checkpoints() -> bool:
        client.write_range(OLD_DATA * 4)
        return all(map(get_checkpoint_pages, devices))
    wait_until(have_checkpoints, "both nodes have written a checkpoint")
    cluster.kill_processes(*cluster.devices)
    for device in devices:
        index = get_checkpoint_pages(device)[-1] % len(device.checkpoint_log)
        device.image[device.checkpoint_log[index] * BLOCK_BYTES + 100] ^= 1
    for name in cluster.devices:
        cluster.start_process(name)

    with expect_replies():
        assert client.read_range(len(OLD_DATA), 0, RECOVERY_SECONDS) == OLD_DATA


@fails_sometimes
@pytest.mark.usefixtures("raise_file_limit")
def test_writes_resume_without_a_manager_after_a_partition_and_a_power_loss(
        isolated_cluster: ProcessCluster) -> None:
    cluster = isolated_cluster
    cluster.start_cluster(nodes=0, gateways=4)
    for index in range(6):
        with (path := cluster.directory / f"sparse-{index}.image").open("wb") as file:
            file.truncate(20 << 30)
        run_steadydisk("format", path)
        mark_daemons(cluster, f"node-{index}")
        cluster.add_node(device=path)
    cluster.wait_until_joined()
    time.sleep(3)  # A node that counts as slow gets no copies.
    poll_until(lambda: not any(node["is_slow"] for node in cluster.get_status()["nodes"]))
    names = create_volumes(cluster, 1200, 2 * MIB)
    clients: list[NbdClient] = []
    cluster.stack.callback(clients.clear)
    for index, gateway in enumerate(cluster.list_names("gateway")):
        cluster.run_command("volume", "attach", *names[index::4], "--gateway", gateway)
        clients += [NbdClient(cluster, name, gateway) for name in names[index::4]]
    for client in clients:
        client.write_range(OLD_BLOCK)
    cluster.wait_until_healthy()
    cluster.kill_processes("manager-0")

    def have_all_replies() -> bool:
        for handle in (client.handle for client in clients):
            while handle.aio_in_flight() and handle.poll(0):
                pass
        return not any(client.handle.aio_in_flight() for client in clients)

    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp dport {NODE_PORTS} drop")
    data = bytearray(os.urandom(36 << 10))
    for client in clients:
        for index in range(14):
            client.handle.aio_pwrite(data, index << 16)
        while client.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            if not client.handle.poll(20):
                break
    poll_until(have_all_replies, 6)
    # Appends pass, but their replies do not.
    set_packet_rules(f"{FROM_MARKED_DAEMON} tcp sport {NODE_PORTS} meta length gt 60 drop")
    poll_until(have_all_replies, 6)
    cluster.kill_processes(*cluster.list_names("node"))
    set_packet_rules()
    for name in cluster.list_names("node"):
        cluster.start_process(name)

    has_resumed = poll_until(have_all_replies, 2 * STALL_SECONDS)
    stalled_count = sum(client.handle.aio_in_flight() > 0 for client in clients)
    expect_true(has_resumed, f"every node runs, but {stalled_count=} volumes have no reply")
