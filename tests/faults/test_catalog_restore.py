"""Restores etcd from an old snapshot under a running cluster. See docs/operations/recovery.md."""

import contextlib
import random
import shutil
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from support.catalog_backup import back_up_catalog, restore_catalog, run_etcdctl
from support.cluster import (
    BINARY, MIB, OLD_BINARY, Cluster, assert_failure, run_program, wait_until)

VOLUME_BYTES = 8 * MIB
Restore = Callable[[Cluster, Path], object]


@pytest.fixture(params=["command", "etcdctl"])
def restore_backup(request: pytest.FixtureRequest) -> Restore:
    if request.param == "command":
        return lambda cluster, path: cluster.run_command("catalog", "restore", path)
    return restore_catalog


def make_data(seed):
    return random.Random(seed).randbytes(VOLUME_BYTES)


def test_old_catalog_is_merged_while_a_client_keeps_writing(cluster: Cluster,
                                                            restore_backup: Restore) -> None:
    cluster.create_attached_volume("old", VOLUME_BYTES)
    cluster.write_export("old", make_data(1))
    backup_path = back_up_catalog(cluster)

    cluster.run_command("snapshot", "create", "old@later")
    cluster.create_attached_volume("new", VOLUME_BYTES)
    cluster.write_export("new", make_data(2))
    cluster.kill_processes("node-0")
    shutil.rmtree(cluster.directory / "node-0")
    cluster.start_process("node-0")
    cluster.wait_until_healthy()

    with cluster.open_export("old") as handle:
        restore_backup(cluster, backup_path)

        def is_merged():
            handle.pwrite(make_data(3), 0)
            return "new" in cluster.run_command("volume", "list", check=False).stdout
        wait_until(is_merged, "the catalog knows the new volume")
        cluster.wait_until_healthy()
        cluster.run_command("snapshot", "create", "old@restored")
        handle.pwrite(make_data(4), 0)

    for export, seed in {"old@later": 1, "new": 2, "old@restored": 3, "old": 4}.items():
        cluster.assert_contents(export, make_data(seed))
    assert [node["state"] for node in cluster.query_json("node", "list")] == ["up"] * 4


def test_fence_fails_while_silent_nodes_may_hold_a_lost_volume(make_cluster: Callable[[], Cluster],
                                                               restore_backup: Restore) -> None:
    cluster = make_cluster()
    cluster.start_cluster(nodes=3)
    backup_path = back_up_catalog(cluster)
    cluster.create_attached_volume("new", VOLUME_BYTES)
    cluster.write_export("new", make_data(1))
    nodes = ["node-0", "node-1", "node-2"]
    cluster.kill_processes("gateway-0", *nodes)
    restore_backup(cluster, backup_path)

    with subprocess.Popen([BINARY, "--config", cluster.config_path, "gateway", "fence",
                           "gateway-0"]) as fence:
        with contextlib.suppress(subprocess.TimeoutExpired):
            assert fence.wait(15) != 0
        fence.kill()

    for name in nodes:
        cluster.start_process(name)
    wait_until(lambda: cluster.run_command("gateway", "fence", "gateway-0",
                                           check=False).returncode == 0, "the gateway is fenced")
    cluster.start_process("gateway-0")
    volume, = cluster.query_json("volume", "list")
    assert volume["state"] == "detached"
    wait_until(lambda: cluster.run_command("volume", "attach", volume["name"], "--gateway",
                                           "gateway-0", check=False).returncode == 0,
               "the volume is attached")
    # The restore has lost the gateway's export marks, so the plain name is refused.
    export = cluster.query_json("volume", "show", volume["name"])["nbd_export"]
    cluster.assert_contents(export, make_data(1))


def test_unusable_backup_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    contents = back_up_catalog(cluster).read_bytes()
    middle = len(contents) // 2
    cluster.run_command("volume", "create", "disk", "--size", MIB)
    pids, names = cluster.get_pids(), sorted(cluster.directory.iterdir())
    path = tmp_path / "bad.db"
    assert_failure(cluster.run_command("catalog", "restore", path, check=False), path)
    for bad_contents in (b"", b"text", contents[:middle], contents[:-32],
                         contents[:middle] + bytes([contents[middle] ^ 1]) + contents[middle + 1:]):
        path.write_bytes(bad_contents)
        assert_failure(cluster.run_command("catalog", "restore", path, check=False), path)
    assert (cluster.get_pids(), sorted(cluster.directory.iterdir())) == (pids, names)
    assert len(cluster.query_json("volume", "list")) == 1

    cluster.kill_processes("manager-0")
    run_etcdctl(cluster, "del", "--prefix", "steadydisk/")
    assert_failure(cluster.run_command("catalog", "restore", back_up_catalog(cluster), check=False),
                   "holds no steadydisk catalog")


def test_backup_of_the_previous_release_is_restored_after_the_upgrade(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()
    run_program(OLD_BINARY, "cluster", "up", cluster.directory, "--nodes", 3, "--capacity", "256M")
    cluster.create_attached_volume("disk", VOLUME_BYTES)
    cluster.write_export("disk", make_data(1))
    backup_path = back_up_catalog(cluster)
    cluster.stop_cluster()
    cluster.resume_cluster()
    wait_until(lambda: cluster.run_command("upgrade", "finalize", check=False).returncode == 0,
               "the upgrade is finalized")
    cluster.run_command("snapshot", "create", "disk@later")
    cluster.run_command("volume", "detach", "disk")
    cluster.run_command("volume", "attach", "disk", "--gateway", "gateway-0", "--forget-clients")
    cluster.write_export("disk", make_data(2))
    upgrade = cluster.get_status()["upgrade"]

    cluster.run_command("catalog", "restore", backup_path)

    assert cluster.get_status()["upgrade"]["cluster_version"] == upgrade["cluster_version"]
    cluster.run_command("snapshot", "create", "disk@restored")
    for export, seed in {"disk@later": 1, "disk@restored": 2, "disk": 2}.items():
        cluster.assert_contents(export, make_data(seed))


def test_backup_of_another_cluster_is_named_as_the_cause(
        cluster: Cluster, make_cluster: Callable[[str], Cluster]) -> None:
    other = make_cluster("other")
    other.start_cluster(nodes=3)
    cluster.create_attached_volume("disk", VOLUME_BYTES)
    backup_path = back_up_catalog(cluster)

    assert_failure(cluster.run_command("catalog", "restore", back_up_catalog(other), check=False),
                   "the running nodes have cluster_id=")

    cluster.write_export("disk", make_data(1))
    cluster.run_command("catalog", "restore", backup_path)
    cluster.run_command("snapshot", "create", "disk@restored")
    cluster.assert_contents("disk@restored", make_data(1))
