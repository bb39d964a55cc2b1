"""Clusters stored by earlier releases open whole. Never regenerate a released archive."""

import json
import os
import signal
import subprocess
import tarfile
import tomllib
from pathlib import Path

import nbd
import pytest

from faults.test_upgrade import list_daemons, replace_binary
from formats.archive import RECORDED_COMMAND, describe_catalog, load_images
from support.cluster import (BINARY, MIB, MIN_SERVING_VERSION, NEWEST_VERSION, OLD_BINARY, Cluster,
                             assert_failure, run_program, run_steadydisk, wait_until)
from support.spares import wait_for_spares

NODE_NAMES = ("node-0", "node-1", "node-2")
EXPORT_COUNTS = {"version-1.tar.xz": 8, "version-2.tar.xz": 9, "version-2.1.tar.xz": 9,
                 "version-4.tar.xz": 11, "version-5.tar.xz": 11, "version-5.1.tar.xz": 11}
CLUSTER_VERSIONS = {"version-1.tar.xz": 2, "version-2.tar.xz": 2, "version-2.1.tar.xz": 2,
                    "version-4.tar.xz": 4, "version-5.tar.xz": 5, "version-5.1.tar.xz": 5}


def select_archives(*names: str) -> pytest.MarkDecorator:
    """Every copy of an archive listens on the same address, so its tests must not overlap."""
    return pytest.mark.parametrize(
        "archive_name", [pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in names])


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


def assert_no_volume_is_served(cluster: Cluster) -> None:
    with pytest.raises(nbd.Error):
        cluster.read_export("data")
    assert_failure(cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0",
                                       check=False), "upgrade finalize")
    assert "no volume is served" in cluster.run_command("status", check=False).stdout


@select_archives(*EXPORT_COUNTS)
def test_stored_cluster_opens_whole(archive_name, stored_cluster, tmp_path):
    cluster = stored_cluster
    images = load_images(tmp_path / "expected")
    assert len(images) == EXPORT_COUNTS[archive_name]

    cluster.resume_cluster()
    assert cluster.get_status()["upgrade"]["cluster_version"] == CLUSTER_VERSIONS[archive_name]
    if CLUSTER_VERSIONS[archive_name] < MIN_SERVING_VERSION:
        assert_no_volume_is_served(cluster)
    cluster.finalize_until_serving()
    expected_catalog = json.loads((tmp_path / "catalog.json").read_text())
    for snapshot in expected_catalog["snapshots"]:
        snapshot.setdefault("is_shared", False)  # Releases before 0.3.0 share no snapshot.
    assert describe_catalog(cluster) == expected_catalog
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    verify_copies(cluster, images)
    cluster.finalize_upgrade()
    assert cluster.get_status()["upgrade"]["cluster_version"] == NEWEST_VERSION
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


@select_archives("version-2.1.tar.xz")
@pytest.mark.parametrize("roles", [("manager",), ("node",), ("etcd", "manager", "node", "gateway")],
                         ids="-".join)
def test_rise_to_the_serving_version_survives_crashes(stored_cluster, tmp_path, roles):
    cluster = stored_cluster
    cluster.resume_cluster()
    wait_until(lambda: not cluster.get_status()["upgrade"]["blockers"], "the rise can start")
    names, pids = list_daemons(cluster, *roles), cluster.get_pids()
    # That node keeps version 2 in its store, while the others rise.
    os.kill(pids["node-0"], signal.SIGSTOP)
    cluster.run_command("upgrade", "finalize", "--forget-clients")
    cluster.kill_processes(*{"node-0", *names})
    cluster.resume_cluster()
    cluster.wait_until_healthy()

    assert cluster.get_status()["upgrade"]["cluster_version"] == MIN_SERVING_VERSION
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    verify_copies(cluster, load_images(tmp_path / "expected"))


@select_archives("version-2.1.tar.xz", "version-4.tar.xz")
def test_upgrade_of_an_unfinalized_cluster_is_reversible(archive_name, stored_cluster, tmp_path):
    cluster, images = stored_cluster, load_images(tmp_path / "expected")
    run_program(OLD_BINARY, "cluster", "up", cluster.directory)
    with cluster.open_export("data") as handle:
        assert_failure(run_steadydisk("cluster", "reload", cluster.directory, "gateway-0",
                                      check=False), "upgrade finalize")
        assert handle.pread(MIB, 0) == images["data"][:MIB]

    daemons = list_daemons(cluster, "node", "manager", "gateway")
    for name in daemons:
        replace_binary(cluster, name, BINARY)
    assert_no_volume_is_served(cluster)
    assert "on release 0.4.0" in (cluster.directory / "logs/gateway-0.log").read_text()
    for name in daemons:
        replace_binary(cluster, name, OLD_BINARY)

    cluster.wait_until_healthy()
    assert cluster.get_status()["upgrade"]["cluster_version"] == CLUSTER_VERSIONS[archive_name]
    cluster.run_command("volume", "attach", "clone", "--gateway", "gateway-0")
    for export, image in images.items():
        cluster.assert_contents(export, image)


@select_archives("version-2.1.tar.xz")
def test_client_in_the_ledger_stays_refused_through_an_upgrade_and_a_rollback(stored_cluster):
    cluster = stored_cluster

    def run_old_command(*arguments):
        return run_program(OLD_BINARY, "--config", cluster.config_path, *arguments, check=False)

    def can_new_process_open(export):
        return run_program("qemu-io", "--format", "raw", "-c", "read 0 4k",
                           cluster.get_nbd_uri(export), check=False).returncode == 0

    def replace_daemons(binary, *roles):
        for name in list_daemons(cluster, *roles):
            replace_binary(cluster, name, binary)
            cluster.wait_until_healthy()

    run_program(OLD_BINARY, "cluster", "up", cluster.directory)
    with cluster.open_export("log"):
        cluster.kill_processes("gateway-0")
    run_program(OLD_BINARY, "cluster", "start", cluster.directory, "gateway-0")
    cluster.run_command("volume", "detach", "log", "--force")
    cluster.run_command("volume", "attach", "log", "--gateway", "gateway-0")
    wait_until(lambda: run_old_command("upgrade", "finalize", "--forget-clients").returncode == 0,
               "the previous release has raised the version")
    assert can_new_process_open("log")

    # First the gateway's copy refuses the name, and then the converted one of the manager.
    for binary, roles in ((BINARY, ["gateway"]), (BINARY, ["manager"]),
                          (OLD_BINARY, ["manager", "gateway"]), (BINARY, ["manager", "gateway"])):
        replace_daemons(binary, *roles)
        with pytest.raises(nbd.Error):
            cluster.read_export("log")
        assert not can_new_process_open("log")
        assert can_new_process_open(cluster.query_json("volume", "show", "log")["nbd_export"])
        assert can_new_process_open("data")
    cluster.run_command("volume", "attach", "log", "--gateway", "gateway-0", "--forget-clients")
    assert can_new_process_open("log")
