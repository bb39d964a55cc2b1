"""Administrative commands that fail, wait or misreport."""

import os
import time

from known_issues.expectations import expect_true, fails_sometimes
from known_issues.steps import create_disk, start_program
from support.cluster import BINARY, MIB
from support.process_cluster import ProcessCluster


@fails_sometimes
def test_stalled_export_keeps_its_snapshot(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, capacity_bytes=128 * MIB)
    create_disk(cluster, 48 * MIB, os.urandom(48 * MIB))
    cluster.run_command("snapshot", "create", "disk@monday")
    os.mkfifo(path := cluster.directory / "pipe")
    start_program(cluster, "sh", "-c", 'exec "$@" >"$0"', path, BINARY, "--config",
                  cluster.config_path, "snapshot", "export", "disk@monday", "-")
    assert cluster.stack.enter_context(path.open("rb")).read(MIB)
    time.sleep(62)  # An export holds its snapshot for 60 s after each renewal.

    result = cluster.run_command("snapshot", "delete", "disk@monday", check=False)
    expect_true(result.returncode != 0, "the snapshot is deleted without --force")
