"""A rebuild that never starts, and the report of a salvage."""

import os
import time

from known_issues.expectations import expect_true, fails_sometimes
from known_issues.steps import create_disk, get_node
from support.cluster import MIB
from support.process_cluster import ProcessCluster


@fails_sometimes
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
    expect_true(degraded_count < max(initial_count, 1), f"{degraded_count=}, {initial_count=}")
