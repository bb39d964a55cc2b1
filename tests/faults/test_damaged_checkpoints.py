"""A node rebuilds a damaged page of its checkpoint log when it starts."""

import struct

from known_issues.steps import BLOCK_BYTES, EXTENT_BYTES, create_disk
from support.cluster import MIB, wait_until
from support.fault_device import FaultDevice
from support.process_cluster import ProcessCluster

DATA = b"o" * 2 * BLOCK_BYTES
# A group waits for up to 15 s for a voter or a doubtful write.
RECOVERY_SECONDS = 25


def get_checkpoint_pages(device: FaultDevice) -> range:
    """Returns the live positions of the checkpoint log. superblock.h has the layout."""
    return range(*struct.unpack_from("<QQ", device.image, 12 + 5 * 8))


def test_volume_survives_one_bad_checkpoint_page_on_each_of_two_nodes(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB, has_fault_device=True)
    for device in cluster.devices.values():
        device.set_delay(0.0003)  # A store inlines no data on a device that takes under 100 us.
    client = create_disk(cluster, EXTENT_BYTES)
    for _ in range(300):
        client.write_range(DATA)
    cluster.wait_until_healthy()
    devices = [cluster.devices["node-0"], cluster.devices["node-1"]]

    def have_checkpoints() -> bool:
        client.write_range(DATA * 4)
        return all(map(get_checkpoint_pages, devices))
    wait_until(have_checkpoints, "both nodes have written a checkpoint")
    cluster.kill_processes(*cluster.devices)
    for device in devices:
        index = get_checkpoint_pages(device)[-1] % len(device.checkpoint_log)
        device.image[device.checkpoint_log[index] * BLOCK_BYTES + 100] ^= 1
    for name in cluster.devices:
        cluster.start_process(name)

    assert client.read_range(len(DATA), 0, RECOVERY_SECONDS) == DATA
    for name in ("node-0", "node-1"):
        wait_until(lambda: "rewritten from its parity" in cluster.read_log(name),
                   f"{name} has reported the damage")
