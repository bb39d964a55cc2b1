"""Clusters stored by earlier releases open whole. Never regenerate a released archive."""

import json
import subprocess
import tarfile
import tomllib
from pathlib import Path

import pytest

from formats.archive import RECORDED_COMMAND, describe_catalog, load_images
from support.cluster import BINARY, MIB, NEWEST_VERSION, Cluster, assert_failure, run_steadydisk
from support.spares import wait_for_spares

NODE_NAMES = ("node-0", "node-1", "node-2")
EXPORT_COUNTS = {"version-1.tar.xz": 8, "version-2.tar.xz": 9, "version-2.1.tar.xz": 9,
                 "version-4.tar.xz": 11, "version-5.tar.xz": 11}
CLUSTER_VERSIONS = {"version-1.tar.xz": 2, "version-2.tar.xz": 2, "version-2.1.tar.xz": 2,
                    "version-4.tar.xz": 4, "version-5.tar.xz": 5}

pytestmark = pytest.mark.parametrize("archive_name", EXPORT_COUNTS)


@pytest.fixture
def stored_cluster(archive_name, make_cluster, tmp_path):
    """The archive's cluster, not yet started. The archive's other files are in `tmp_path`."""
    with tarfile.open(Path(__file__).parent / archive_name) as archive:
        archive.extractall(tmp_path)
    return make_cluster("cluster")


def verify_copies(cluster, images):
    for stopped_node in NODE_NAMES:
        cluster.kill_processes(stopped_node)
        for export, image in images.items():
            cluster.assert_contents(export, image)
        # No copy was replaced or repaired from another.
        for node in cluster.query_json("node", "list"):
            if node["name"] != stopped_node:
                assert node["statistics"]["rebuild_received_bytes"] == 0
                assert node["statistics"]["corrupt_block_count"] == 0
        cluster.start_process(stopped_node)
        cluster.wait_until_healthy()


def assert_new_node_gets_spares(cluster: Cluster, data_directory: Path) -> None:
    host = tomllib.loads(cluster.config_path.read_text())["managers"][0].split(":")[0]
    with subprocess.Popen([BINARY, "node", "--name", "node-3", "--host", "new", "--config",
                           cluster.config_path, "--listen", f"{host}:7104", "--data-directory",
                           data_directory, "--capacity", "64MiB"]) as process:
        try:
            wait_for_spares(cluster, "data")
        finally:
            process.kill()


def test_stored_cluster_opens_whole(archive_name, stored_cluster, tmp_path):
    """One test, because every copy of the cluster listens on the same address."""
    cluster = stored_cluster
    images = load_images(tmp_path / "expected")
    assert len(images) == EXPORT_COUNTS[archive_name]

    cluster.resume_cluster()
    cluster.wait_until_healthy()
    expected_catalog = json.loads((tmp_path / "catalog.json").read_text())
    for snapshot in expected_catalog["snapshots"]:
        snapshot.setdefault("is_shared", False)  # Releases before 0.3.0 share no snapshot.
    assert describe_catalog(cluster) == expected_catalog
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    verify_copies(cluster, images)
    upgrade = cluster.get_status()["upgrade"]
    assert upgrade["cluster_version"] == CLUSTER_VERSIONS[archive_name]
    if upgrade["cluster_version"] < NEWEST_VERSION:
        cluster.finalize_upgrade()
        cluster.kill_processes(*cluster.get_pids())
        cluster.resume_cluster()
        cluster.wait_until_healthy()
        verify_copies(cluster, images)
    if archive_name != "version-1.tar.xz":
        cluster.run_command(*RECORDED_COMMAND)
        assert_failure(cluster.run_command(
            "volume", "create", "tenant/second", "--size", "1M", check=False), "quota")

    assert_failure(
        cluster.run_command("snapshot", "delete", "data@tuesday", check=False), "protected")
    cluster.write_export("log", b"n" * MIB)
    cluster.assert_contents("log", b"n" * MIB)
    cluster.assert_contents("log@tuesday", images["log@tuesday"])

    for stream in ("full.sdb", "incremental.sdb"):
        run_steadydisk("snapshot", "verify", tmp_path / stream)
        cluster.run_command("snapshot", "import", tmp_path / stream, "imported")
    cluster.run_command("volume", "attach", "imported", "--gateway", "gateway-0")
    for snapshot in ("monday", "tuesday"):
        cluster.assert_contents(f"imported@{snapshot}", images[f"data@{snapshot}"])
    assert_new_node_gets_spares(cluster, tmp_path / "node-3")
