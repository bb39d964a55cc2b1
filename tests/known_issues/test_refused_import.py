"""An import that fails."""

import os
import subprocess

from known_issues.expectations import expect_true, fails_always
from support.cluster import BINARY, MIB, OLD_BINARY, TIMEOUT_SECONDS
from support.process_cluster import ProcessCluster


@fails_always
def test_refused_import_under_a_leader_of_the_old_release_leaves_no_volume(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", 4 * MIB)
    cluster.write_export("disk", os.urandom(4 * MIB))
    cluster.run_command("snapshot", "create", "disk@first")
    stream_path = cluster.directory / "first.sdb"
    cluster.run_command("snapshot", "export", "disk@first", stream_path)
    # Only a pipe is not verified before the volume is created.
    result = subprocess.run(
        [BINARY, "--config", cluster.config_path, "snapshot", "import", "-", "copy"],
        input=stream_path.read_bytes()[:3 * MIB], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and b"truncated" in result.stderr, result.stderr

    names = [volume["name"] for volume in cluster.query_json("volume", "list")]
    expect_true(names == ["disk"], f"the volumes are {names}")
