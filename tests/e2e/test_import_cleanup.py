"""A refused import deletes the volume that it has created."""

import subprocess
from pathlib import Path

from support.cluster import BINARY, MIB, OLD_BINARY, TIMEOUT_SECONDS
from support.process_cluster import ProcessCluster


def test_truncated_stream_leaves_no_volume_under_an_older_manager(
        process_cluster: ProcessCluster, tmp_path: Path) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = OLD_BINARY
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("db", MIB)
    cluster.write_export("db", b"1" * MIB)
    cluster.run_command("snapshot", "create", "db@monday")
    cluster.run_command("snapshot", "export", "db@monday", tmp_path / "stream")
    result = subprocess.run(
        [BINARY, "--config", cluster.config_path, "snapshot", "import", "-", "copy"],
        input=(tmp_path / "stream").read_bytes()[:-1], capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1, result.stderr
    assert [volume["name"] for volume in cluster.query_json("volume", "list")] == ["db"]
