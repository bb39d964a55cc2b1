"""Administrative operations that stall, or that disturb a client."""

import json
import os

from known_issues.expectations import expect_true, fails_usually
from known_issues.steps import EXTENT_BYTES, create_disk
from support.process_cluster import ProcessCluster


@fails_usually
def test_salvage_of_a_copying_clone_reads_its_origin(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(4 * EXTENT_BYTES)
    cluster.start_cluster(nodes=3, pacing_mode="fixed", pacing_rate=1_000_000)
    create_disk(cluster, len(data), data)
    cluster.run_command("snapshot", "create", "disk@first")
    cluster.run_command("volume", "create", "clone", "--from", "disk@first")

    image_path = cluster.directory / "salvaged.raw"
    result = cluster.run_command("volume", "salvage", "clone", "--output", image_path, "--json",
                                 check=False)
    expect_true(not json.loads(result.stdout).get("damaged_ranges"),
                "blocks of an intact origin are reported as damaged")
