"""The copies of clones leave space for other volumes."""

from known_issues.expectations import poll_until
from known_issues.steps import (
    EXTENT_BYTES, NEW_BLOCK, create_disk, get_highest_usage, start_cluster_with_little_memory,
    write_extents)
from support.process_cluster import ProcessCluster


def test_clone_copies_leave_memory_for_other_volumes(process_cluster: ProcessCluster) -> None:
    cluster, extent_count = process_cluster, 4096
    start_cluster_with_little_memory(cluster)
    client = create_disk(cluster, EXTENT_BYTES)
    write_extents([create_disk(cluster, extent_count * EXTENT_BYTES, name="image")], extent_count)
    cluster.run_command("snapshot", "create", "image@first")
    cluster.run_command("volume", "create", *(f"clone-{index}" for index in range(20)),
                        "--from", "image@first", check=False)

    def get_memory_usage() -> float:
        return get_highest_usage(cluster, "memory_bytes", "memory_limit_bytes")
    assert poll_until(lambda: get_memory_usage() >= 0.85, 180)

    assert not poll_until(lambda: get_memory_usage() >= 0.9, 5)
    cluster.run_command("snapshot", "create", "disk@first")
    client.write_range(NEW_BLOCK)
