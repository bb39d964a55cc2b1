"""Power losses that garble one 4 KiB block of the journal record that each node is writing."""

import os
import time

from known_issues.expectations import STALL_SECONDS
from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, OLD_BLOCK, create_disk
from support.cluster import MIB, OLD_BINARY, wait_until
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


def test_idle_volume_serves_after_a_power_loss_garbles_the_first_sector_of_a_record(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    client = start_cluster_with_saved_data(cluster)
    create_disk(cluster, EXTENT_BYTES, OLD_BLOCK, "idle").close_connection()
    cut_power_during_write(cluster, client, 0)
    client = NbdClient(cluster, "idle")

    assert client.read_range(BLOCK_BYTES, 0, RECOVERY_SECONDS) == OLD_BLOCK


def test_saved_blocks_survive_a_power_loss_that_garbles_the_last_sector_of_a_record(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cut_power_during_write(cluster, start_cluster_with_saved_data(cluster), -1)
    client = NbdClient(cluster, "disk")

    assert client.read_range(len(OLD_DATA), 0, RECOVERY_SECONDS) in (OLD_DATA, NEW_DATA)


def test_idle_volume_survives_a_power_loss_during_the_finalization(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    names = ["manager-0", "gateway-0", "node-0", "node-1", "node-2"]
    cluster.binaries = dict.fromkeys(names, OLD_BINARY)
    cluster.start_cluster(nodes=3, has_fault_device=True)
    cluster.create_attached_volume("db", EXTENT_BYTES)
    cluster.write_export("db", OLD_BLOCK)
    cluster.kill_processes(*names)
    cluster.binaries = {}
    for name in names:
        cluster.start_process(name)
    assert NbdClient(cluster, "db").read_range(BLOCK_BYTES) == OLD_BLOCK
    cluster.wait_until_healthy()
    time.sleep(3)  # The journals become idle.
    devices = cluster.devices.values()
    for device in devices:
        device.add_rule("hang", "write", device.journal)  # Keeps the next record in flight.
    cluster.finalize_upgrade()
    wait_until(lambda: all(device.get_match_count() for device in devices),
               "each node writes a journal record")
    cluster.kill_processes(*names)
    for device in devices:
        device.tear_unflushed_writes(1, "block")
        device.clear_rules()
    for name in names:
        cluster.start_process(name)

    assert NbdClient(cluster, "db").read_range(BLOCK_BYTES, 0, STALL_SECONDS) == OLD_BLOCK
