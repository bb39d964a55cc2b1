"""An incremental export whose base is replaced while it runs."""

import os
import time

from known_issues.expectations import expect_true
from known_issues.steps import create_disk, start_program
from support.cluster import BINARY, MIB
from support.process_cluster import ProcessCluster


def test_export_ignores_a_new_snapshot_with_the_name_of_its_base(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3, capacity_bytes=256 * MIB)
    client = create_disk(cluster, 32 * MIB, os.urandom(32 * MIB))
    cluster.run_command("snapshot", "create", "disk@base")
    cluster.run_command("snapshot", "export", "disk@base", full := cluster.directory / "full")
    cluster.run_command("snapshot", "import", full, "copy")
    client.write_range(os.urandom(30 * MIB))
    client.handle.trim(MIB, 31 * MIB)
    cluster.run_command("snapshot", "create", "disk@next")
    os.mkfifo(path := cluster.directory / "pipe")
    export = start_program(cluster, "sh", "-c", 'exec "$@" >"$0"', path, BINARY, "--config",
                           cluster.config_path, "snapshot", "export", "disk@next", "-",
                           "--from", "base")
    pipe = cluster.stack.enter_context(path.open("rb"))
    stream = pipe.read(MIB)
    cluster.run_command("snapshot", "delete", "disk@base", "--force")
    cluster.run_command("snapshot", "create", "disk@base")
    while chunk := pipe.read(MIB):  # Slow enough for a renewal, which is due every 2 s.
        stream += chunk
        time.sleep(0.2)
    if export.wait() != 0:
        assert "error: " in export.stderr.read()
        return
    (increment := cluster.directory / "increment").write_bytes(stream)
    cluster.run_command("snapshot", "import", increment, "copy")
    cluster.run_command("volume", "attach", "copy", "--gateway", "gateway-0")

    expect_true(cluster.read_export("copy@next") == cluster.read_export("disk@next"),
                "the export and the import have succeeded, but copy@next differs from disk@next")
