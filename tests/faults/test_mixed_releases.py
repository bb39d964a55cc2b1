"""Daemons of this release beside those of the previous one."""

import random
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.injector import FaultInjector
from faults.test_upgrade import list_daemons, replace_binary
from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import BINARY, MIB, OLD_BINARY, Cluster, run_program, wait_until

VOLUME_NAMES = ("data", "log")


@pytest.fixture
def old_cluster(make_cluster: Callable[[], Cluster]) -> Cluster:
    cluster = make_cluster()
    run_program(OLD_BINARY, "cluster", "up", cluster.directory, "--nodes", 4,
                "--capacity", "384MiB")
    return cluster


def test_members_of_both_releases_recover_one_another(
        old_cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    # Any three of the four nodes run both releases.
    upgraded_names = ("manager-0", "node-0", "node-1")

    def start_process(name: str) -> None:
        binary = BINARY if name in upgraded_names else OLD_BINARY
        run_program(binary, "cluster", "start", old_cluster.directory, name)

    monkeypatch.setattr(old_cluster, "start_process", start_process)
    for name in upgraded_names:
        replace_binary(old_cluster, name, BINARY)
        old_cluster.wait_until_healthy()
    history_path = old_cluster.directory / "history.jsonl"
    recorder = make_recorder(old_cluster, history_path, seed=1)
    injector = FaultInjector(old_cluster, recorder, seed=1)

    def restart_all_nodes() -> None:
        injector.restart_processes(*injector.nodes)

    with recorder.record_load():
        injector.inject_faults(
            [restart_all_nodes, injector.kill_some_processes, injector.pause_some_processes,
             injector.empty_disk, injector.restore_old_disk, injector.corrupt_disk],
            duration_seconds=30)
    assert report_violations(history_path)


def revert_group(cluster: Cluster, snapshot: str) -> None:
    cluster.run_command("volume", "detach", *VOLUME_NAMES)
    cluster.run_command("snapshot", "revert", "--consistency-group", "database", snapshot)


def assert_group_contents(cluster: Cluster, image: bytes) -> None:
    cluster.run_command("volume", "attach", *VOLUME_NAMES, "--gateway", "gateway-0")
    for name in VOLUME_NAMES:
        # The gateway's restart has left the plain name marked.
        export = cluster.query_json("volume", "show", name)["nbd_export"]
        cluster.assert_contents(export, image)


def test_group_reverts_under_each_release_and_after_the_rise(old_cluster: Cluster) -> None:
    cluster = old_cluster
    images = {name: random.Random(name).randbytes(4 * MIB) for name in ("first", "second")}
    cluster.run_command("volume", "create", *VOLUME_NAMES, "--size", 4 * MIB,
                        "--consistency-group", "database")
    cluster.run_command("volume", "attach", *VOLUME_NAMES, "--gateway", "gateway-0")
    for snapshot, image in images.items():
        for name in VOLUME_NAMES:
            cluster.write_export(name, image)
        cluster.run_command("snapshot", "create", "--consistency-group", "database", snapshot)

    for binary, snapshot in ((BINARY, "first"), (OLD_BINARY, "second")):
        replace_binary(cluster, "manager-0", binary)
        cluster.wait_until_healthy()
        revert_group(cluster, snapshot)
        assert_group_contents(cluster, images[snapshot])
    backup_path = back_up_catalog(cluster)

    for name in list_daemons(cluster, "manager", "worker", "node", "gateway"):
        replace_binary(cluster, name, BINARY)
        cluster.wait_until_healthy()
    cluster.finalize_upgrade()
    revert_group(cluster, "first")
    restore_catalog(cluster, backup_path)
    wait_until(lambda: cluster.run_command("volume", "list", check=False).stdout.count("detached")
               == len(VOLUME_NAMES), "the catalog has learned of the revert")
    assert_group_contents(cluster, images["first"])


def test_vhost_user_socket_survives_the_upgrade(old_cluster: Cluster) -> None:
    def get_socket_path() -> str:
        return str(old_cluster.query_json("volume", "show", "disk")["vhost_user_socket"])

    old_cluster.create_attached_volume("disk", 4 * MIB)
    for name in list_daemons(old_cluster, "manager", "worker", "node", "gateway"):
        replace_binary(old_cluster, name, BINARY)
    old_cluster.finalize_upgrade()
    wait_until(lambda: Path(get_socket_path()).is_socket(), "the socket exists")
    old_cluster.run_command("bench", "load", "--overwrite", "--duration", "1s",
                            "--uri", f"vhost-user://{get_socket_path()}")
