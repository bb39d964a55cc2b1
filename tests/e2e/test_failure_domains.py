"""A hung device or a rack's outage leaves the cluster able to survive the next failure."""

import os
import signal
from collections.abc import Callable

from support.cluster import MIB, Cluster, run_steadydisk, wait_until

SIZE_BYTES = 32 * MIB


def create_written_disk(cluster: Cluster) -> bytes:
    cluster.create_attached_volume("disk", SIZE_BYTES)
    contents = os.urandom(SIZE_BYTES)
    cluster.write_export("disk", contents)
    cluster.wait_until_healthy()
    return contents


def test_idle_copies_of_a_hung_device_are_rebuilt(make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    cluster.start_cluster(profile="nvme")
    contents = create_written_disk(cluster)
    cluster.signal_process("node-0", signal.SIGUSR1)

    def is_rebuilt() -> bool:
        return all("node-0" not in group["nodes"] and group["complete_copy_count"] == 3
                   for group in cluster.query_json("volume", "show", "disk")["groups"])
    wait_until(lambda: "fault: device" in cluster.run_command("node", "list").stdout,
               "node-0 has a fault")
    wait_until(is_rebuilt, "the copies of node-0 are rebuilt")
    cluster.kill_processes("node-0", "node-1")
    cluster.assert_contents("disk", contents)


def test_volume_survives_a_second_rack_after_the_first_has_returned(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    run_steadydisk("cluster", "up", cluster.directory, "--capacity", "256MiB", "--racks", 3)
    create_written_disk(cluster)

    def list_voters() -> list[list[str]]:
        return [sorted(group["nodes"])
                for group in cluster.query_json("volume", "show", "disk")["groups"]]
    original_voters = list_voters()
    cluster.kill_processes("node-0", "node-3")
    wait_until(lambda: not {"node-0", "node-3"} & set(sum(list_voters(), [])),
               "the voters of rack-0 are replaced")
    assert cluster.get_status()["rack_exposed_group_count"] == len(original_voters)
    contents = os.urandom(SIZE_BYTES)
    cluster.write_export("disk", contents)
    cluster.start_process("node-0")
    cluster.start_process("node-3")
    wait_until(lambda: cluster.get_status()["rack_exposed_group_count"] == 0,
               "every group has voters in three racks")
    assert list_voters() == original_voters
    cluster.kill_processes("node-1", "node-4")
    cluster.assert_contents("disk", contents)
