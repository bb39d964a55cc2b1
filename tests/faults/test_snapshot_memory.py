"""A node at its memory limit recovers once snapshots are deleted."""

import contextlib

import nbd

from known_issues.expectations import poll_until
from known_issues.steps import (
    create_disk, get_highest_usage, start_cluster_with_little_memory, write_extents)
from support.cluster import wait_until
from support.process_cluster import ProcessCluster


def test_deleting_snapshots_frees_their_memory(process_cluster: ProcessCluster) -> None:
    cluster, extent_count = process_cluster, 8000
    start_cluster_with_little_memory(cluster)
    names = [f"disk-{index}" for index in range(4)]
    clients = [create_disk(cluster, 64 << 30, name=name) for name in names]
    with contextlib.suppress(nbd.Error):  # The first pass takes 82% of the limit.
        write_extents(clients, extent_count)
        cluster.run_command("snapshot", "create", *(f"{name}@first" for name in names), check=False)
        write_extents(clients, extent_count)
    poll_until(lambda: get_highest_usage(cluster, "memory_bytes", "memory_limit_bytes") > 0.95)
    cluster.run_command("snapshot", "delete", *(f"{name}@first" for name in names[1:]), check=False)

    wait_until(lambda: cluster.run_command("snapshot", "create", "disk-0@second",
                                           check=False).returncode == 0, "a snapshot is admitted")
