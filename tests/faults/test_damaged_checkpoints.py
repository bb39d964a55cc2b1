"""A node rebuilds a damaged page of its checkpoint log when it starts."""

import struct

from faults.test_interrupted_records import (
    OLD_DATA, RECOVERY_SECONDS, start_cluster_with_saved_data)
from known_issues.steps import BLOCK_BYTES
from support.cluster import wait_until
from support.fault_device import FaultDevice
from support.process_cluster import ProcessCluster


def get_checkpoint_pages(device: FaultDevice) -> range:
    """Returns the live positions of the checkpoint log. superblock.h has the layout."""
    return range(*struct.unpack_from("<QQ", device.image, 12 + 5 * 8))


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

    assert client.read_range(len(OLD_DATA), 0, RECOVERY_SECONDS) == OLD_DATA
    for name in ("node-0", "node-1"):
        wait_until(lambda: "rewritten from its parity" in cluster.read_log(name),
                   f"{name} has reported the damage")
