"""Power losses after which intact data is not served."""

import mmap
import os
import struct
import time
from pathlib import Path

import nbd
import pytest

from known_issues.expectations import (
    STALL_SECONDS, expect_replies, expect_true, fails_always, fails_sometimes, poll_until)
from known_issues.network_faults import (
    FROM_MARKED_DAEMON, NODE_PORTS, mark_daemons, set_packet_rules)
from known_issues.steps import (
    BLOCK_BYTES, EXTENT_BYTES, OLD_BLOCK, create_disk, create_volumes, get_store_path)
from support.cluster import MIB, run_steadydisk, wait_until
from support.fault_device import FaultDevice
from support.journal import SECTOR_HEADER, get_journal_blocks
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


def garble_next_journal_block(store_path: Path) -> None:
    with store_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        blocks = get_journal_blocks(len(store) // BLOCK_BYTES)

        def get_position(block: int) -> int:
            return int(SECTOR_HEADER.unpack_from(store, block * BLOCK_BYTES)[0])
        end = last = max(position for position in map(get_position, blocks) if position < 1 << 40)
        while get_position(blocks[end % len(blocks)]) == last:
            end += 1
        store.seek(blocks[end % len(blocks)] * BLOCK_BYTES)
        store.write(os.urandom(BLOCK_BYTES))
        store.flush()


@fails_sometimes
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

        with expect_replies():
            for client in clients:
                client.read_range(MIB // 2, 0, RECOVERY_SECONDS)
        cluster.start_process(late)
