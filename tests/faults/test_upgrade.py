"""A rolling upgrade from the binary of the previous release. See docs/operations/upgrade.md."""

import hashlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from faults.checker import report_violations
from faults.continuous import make_recorder
from faults.history import DISCONNECTED, OK, Request, load_history
from faults.injector import FaultInjector
from faults.test_lifecycle import is_ok_to_stop, stop_process
from support.cluster import (BINARY, MIB, MIN_SERVING_VERSION, NEWEST_VERSION, OLD_BINARY, Cluster,
                             assert_failure, run_program, wait_until)
from support.spares import wait_for_spares

OLD_SOFTWARE = {"release": "0.4.0", "supported_version": 5}

in_both_orders = pytest.mark.parametrize(
    "roles", [("manager", "worker", "node", "gateway"), ("gateway", "node", "worker", "manager")],
    ids="-".join)


@pytest.fixture
def start_old_cluster(make_cluster):
    assert os.path.exists(OLD_BINARY), f"{OLD_BINARY} is missing: `scripts/test system` builds it"

    def start_cluster(*options):
        cluster = make_cluster()
        run_program(OLD_BINARY, "cluster", "up", cluster.directory, "--tls", *options)
        return cluster
    return start_cluster


def run_old_command(cluster, *arguments, check=True):
    return run_program(OLD_BINARY, "--config", cluster.config_path, *arguments, check=check)


def list_daemons(cluster, *roles):
    return [name for role in roles for name, process in cluster.get_processes().items()
            if process["role"] == role]


def replace_binary(cluster, name, binary):
    stop_process(cluster, name)
    run_program(binary, "cluster", "start", cluster.directory, name)
    assert os.path.samefile(f"/proc/{cluster.get_pids()[name]}/exe", binary)


def get_software(cluster, name):
    daemons = cluster.get_status()[name.split("-")[0] + "s"]
    return next((daemon["software"] for daemon in daemons if daemon["name"] == name), None)


class RollingRestarter:
    def __init__(self, cluster, recorder):
        self.cluster = cluster
        self.recorder = recorder
        self.stopped_pids = set()

    def roll_daemon(self, name, binary):
        cluster, recorder = self.cluster, self.recorder
        recorder.record_note(f"restarting {name} with {binary}")
        if name.startswith("node"):
            cluster.run_command("node", "maintenance", name)
            wait_until(lambda: is_ok_to_stop(cluster, name), f"{name} may stop")
        self.stopped_pids.add(cluster.get_pids()[name])
        replace_binary(cluster, name, binary)
        recorder.wait_for_writes()
        recorder.wait_until_healthy()
        if name.startswith("node"):
            cluster.run_command("node", "resume", name)
        recorder.raise_task_errors()

    def assert_no_failed_request(self, history_path):
        """A client of a stopped gateway loses its connection, and sends the request again."""
        assert [event for event in load_history(history_path)
                if isinstance(event, Request) and event.outcome != OK
                and not (event.outcome == DISCONNECTED
                         and event.gateway_pid in self.stopped_pids)] == []


@in_both_orders
def test_rolling_upgrade_and_rollback_fail_no_request(start_old_cluster, roles):
    cluster = start_old_cluster("--nodes", 4, "--managers", 2, "--capacity", "384MiB")
    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path, seed=1)
    # The recorder uses the old command line, and the test itself the new one.
    recorder.command = [OLD_BINARY, "--config", cluster.config_path]
    restarter = RollingRestarter(cluster, recorder)
    roll_daemon = restarter.roll_daemon

    with recorder.record_load():
        for name in list_daemons(cluster, *roles):
            assert_failure(cluster.run_command("upgrade", "finalize", check=False))
            roll_daemon(name, BINARY)

        for name in ("node-3", "gateway-0", "manager-1"):
            roll_daemon(name, OLD_BINARY)
            assert_failure(cluster.run_command("upgrade", "finalize", check=False))
        # Now an old manager leads with the catalog that a new one has written.
        roll_daemon("manager-0", OLD_BINARY)
        for name in ("manager-0", "manager-1", "node-3", "gateway-0"):
            roll_daemon(name, BINARY)

        cluster.finalize_upgrade()
        for volume in recorder.volumes:
            wait_for_spares(cluster, volume)
        recorder.wait_for_writes()

        injector = FaultInjector(cluster, recorder, seed=1)
        injector.kill_node_without_control_plane()
        recorder.wait_until_healthy()
        cluster.kill_processes("node-1")
        shutil.rmtree(cluster.directory / "node-1")
        cluster.start_process("node-1")
        recorder.wait_for_writes()
        wait_until(lambda: any(node["name"] == "node-1" and node["id"] > 4
                               for node in cluster.get_status()["nodes"]), "node-1 has a new id")
        recorder.wait_until_healthy()
        restarter.stopped_pids.add(cluster.get_pids()["gateway-0"])
        injector.kill_all_processes()
    assert report_violations(history_path)
    restarter.assert_no_failed_request(history_path)


def start_unfinished_import(cluster, stream, volume):
    """Leaves `volume` importing, as the death of a command of the previous release does."""
    command = [OLD_BINARY, "--config", cluster.config_path, "snapshot", "import", "-"]
    with subprocess.Popen([*command, volume], stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(stream[:len(stream) * 3 // 4])
        process.kill()
    assert cluster.query_json("volume", "show", volume)["state"] == "importing"


@in_both_orders
def test_cluster_upgrades_and_rolls_back_whole(make_cluster, tmp_path, roles):
    cluster = make_cluster()

    def query_old_json(*arguments):
        return json.loads(
            run_program(OLD_BINARY, "--config", cluster.config_path, *arguments, "--json").stdout)

    def list_settings():
        return query_old_json("tenant", "list"), query_old_json("snapshot", "schedule", "list")

    def omit_usage(listings):
        tenants, schedules = listings
        return [tenant | {"used_bytes": None} for tenant in tenants], schedules

    run_program(OLD_BINARY, "cluster", "up", cluster.directory, "--tls", "--nodes", 4,
                "--managers", 2, "--capacity", "384MiB")
    image, stream_path = os.urandom(16 * MIB), tmp_path / "monday.sdb"
    query_old_json("tenant", "set", "red", "--max-volumes", 5)
    query_old_json("volume", "create", "red/disk", "--size", len(image))
    query_old_json("volume", "attach", "red/disk", "--gateway", "gateway-0")
    cluster.write_export("red/disk", image)
    query_old_json("snapshot", "create", "red/disk@monday")
    query_old_json("snapshot", "export", "red/disk@monday", stream_path)
    half_day_later = time.strftime("%H:%M", time.gmtime(time.time() + 12 * 3600))
    query_old_json("snapshot", "schedule", "set", "nightly", "--volume", "red/disk",
                   "--every", "1d", "--at", half_day_later, "--keep", 7)
    start_unfinished_import(cluster, stream_path.read_bytes(), "imported")
    wait_for_spares(cluster, "red/disk")
    wait_until(lambda: list_settings()[0][0]["used_bytes"] == len(image),
               "the nodes have reported the tenant's usage")
    settings = list_settings()

    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path, seed=1)
    recorder.command = [OLD_BINARY, "--config", cluster.config_path]
    restarter = RollingRestarter(cluster, recorder)
    with recorder.record_load():
        for binary in (BINARY, OLD_BINARY, BINARY):
            for name in list_daemons(cluster, *roles):
                restarter.roll_daemon(name, binary)
            assert omit_usage(list_settings()) == omit_usage(settings)
            # A new leader learns used_bytes from the nodes' reports.
            wait_until(lambda: list_settings() == settings, "the tenant's usage is unchanged")
            assert query_old_json("volume", "show", "imported")["state"] == "importing"
            wait_for_spares(cluster, "red/disk")
            for export in ("red/disk", "red/disk@monday"):
                cluster.assert_contents(export, image)
    assert report_violations(history_path)
    restarter.assert_no_failed_request(history_path)

    cluster.finalize_upgrade()
    assert cluster.query_json("volume", "show", "imported")["state"] == "importing"
    cluster.run_command("snapshot", "import", stream_path, "imported")
    cluster.run_command("volume", "attach", "imported", "--gateway", "gateway-0")
    for export in ("red/disk", "red/disk@monday", "imported"):
        cluster.assert_contents(export, image)
    wait_for_spares(cluster, "red/disk")


def back_up_and_restore(cluster: Cluster, binary: str, snapshot: str) -> None:
    """Changes `disk`, and restores its incremental backup as the volume `snapshot`."""
    cluster.write_export("disk", snapshot.encode() * 4096)
    image = cluster.read_export("disk")
    for command in (f"snapshot create disk@{snapshot}",
                    f"backup create disk@{snapshot} --repository offsite",
                    "backup prune disk --keep 1 --repository offsite",
                    f"backup restore disk@{snapshot} {snapshot} --repository offsite",
                    f"volume attach {snapshot} --gateway gateway-0"):
        run_program(binary, "--config", cluster.config_path, *command.split())
    cluster.assert_contents(snapshot, image)


@in_both_orders
def test_encrypted_cluster_with_backups_upgrades_and_rolls_back(
        start_old_cluster: Callable[..., Cluster], tmp_path: Path, roles: tuple[str, ...]) -> None:
    cluster = start_old_cluster("--nodes", 4, "--capacity", "384MiB", "--encrypt")
    (tmp_path / "offsite").mkdir()
    cluster.run_command("repository", "add", "offsite", f"file://{tmp_path}/offsite")
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", os.urandom(MIB))
    back_up_and_restore(cluster, OLD_BINARY, "initial")

    history_path = cluster.directory / "history.jsonl"
    recorder = make_recorder(cluster, history_path, seed=1)
    recorder.command = [OLD_BINARY, "--config", cluster.config_path]
    restarter = RollingRestarter(cluster, recorder)
    with recorder.record_load():
        for index, binary in enumerate((BINARY, OLD_BINARY, BINARY)):
            for name in list_daemons(cluster, *roles):
                restarter.roll_daemon(name, binary)
            assert cluster.get_status()["upgrade"]["cluster_version"] == MIN_SERVING_VERSION
            back_up_and_restore(cluster, binary, f"roll-{index}")
        cluster.finalize_upgrade()
        recorder.wait_for_writes()
        back_up_and_restore(cluster, BINARY, "finalized")
        restarter.stopped_pids.add(cluster.get_pids()["gateway-0"])
        FaultInjector(cluster, recorder, seed=1).kill_all_processes()
    assert report_violations(history_path)
    restarter.assert_no_failed_request(history_path)


def test_gateway_reloads_into_each_release_without_a_disconnection(
        start_old_cluster: Callable[..., Cluster]) -> None:
    cluster = start_old_cluster("--nodes", 3, "--capacity", "64MiB")
    cluster.create_attached_volume("disk", MIB)
    with cluster.open_export("disk") as handle:
        for index, binary in enumerate((BINARY, OLD_BINARY, BINARY)):
            block = bytes([index + 1]) * 4096
            handle.pwrite(block, 0)
            run_program(binary, "cluster", "reload", cluster.directory, "gateway-0")
            assert os.path.samefile(f"/proc/{cluster.get_pids()['gateway-0']}/exe", binary)
            assert handle.pread(len(block), 0) == block


def hash_files(directory):
    """Omits a gateway's process stamp, which is no data: each start replaces it."""
    return {path: hashlib.sha256(path.read_bytes()).hexdigest()
            for path in directory.iterdir() if path.is_file() and path.name != "process.stamp"}


def test_old_release_blocks_the_rise_and_is_refused_after_it(start_old_cluster, tmp_path):
    cluster = start_old_cluster("--nodes", 3, "--gateways", 2, "--capacity", "64MiB")
    image = bytes(range(256)) * (MIB // 256)
    cluster.create_attached_volume("disk", MIB)
    cluster.write_export("disk", image)
    cluster.run_command("snapshot", "create", "disk@old")
    cluster.run_command("snapshot", "export", "disk@old", tmp_path / "by-new.sdb")
    assert_failure(cluster.run_command("snapshot", "create", "--all", "old", check=False),
                   "already exists")
    assert cluster.query_json("snapshot", "create", "--all", "new") == {"created": ["disk@new"]}

    for name in ("manager-0", "worker-0", "node-0", "node-1", "node-2", "gateway-0"):
        replace_binary(cluster, name, BINARY)
        cluster.wait_until_healthy()
    run_old_command(cluster, "snapshot", "import", tmp_path / "by-new.sdb", "imported")
    run_old_command(cluster, "volume", "attach", "imported", "--gateway", "gateway-1")
    cluster.assert_contents("imported", image, gateway="gateway-1")
    assert get_software(cluster, "gateway-1") == OLD_SOFTWARE
    assert get_software(cluster, "node-0")["supported_version"] == NEWEST_VERSION
    assert_failure(cluster.run_command("upgrade", "finalize", check=False),
                   "gateways run an older release: gateway-1")
    replace_binary(cluster, "gateway-1", BINARY)
    cluster.finalize_upgrade()

    assert json.loads(run_old_command(cluster, "status", "--json").stdout)["volume_count"] == 2
    assert_failure(run_old_command(cluster, "snapshot", "export", "disk@old", tmp_path / "old.sdb",
                                   check=False), "release 0.4.0 supports version=5")

    def run_old_daemon(name):
        return run_program(OLD_BINARY, name.split("-")[0], "--config",
                           cluster.directory / f"config/{name}.toml", check=False)

    # Both have stored the cluster version once they have stored a later change.
    cluster.create_attached_volume("later", MIB, gateway="gateway-1")
    for name in ("node-2", "gateway-1"):
        stop_process(cluster, name)
        data_directory = cluster.directory / name
        hashes = hash_files(data_directory)
        assert_failure(run_old_daemon(name), f"version={NEWEST_VERSION}")
        assert hash_files(data_directory) == hashes
        # Without stored state, the manager refuses it.
        data_directory.rename(tmp_path / name)
        assert_failure(run_old_daemon(name), f"cluster_version={NEWEST_VERSION}", "install release")
        shutil.rmtree(data_directory)
        (tmp_path / name).rename(data_directory)
        cluster.start_process(name)
    stop_process(cluster, "manager-0")
    assert_failure(run_old_daemon("manager-0"), f"format_version={NEWEST_VERSION}")
    cluster.start_process("manager-0")
    cluster.wait_until_healthy()
    assert [node["id"] <= 3 for node in cluster.get_status()["nodes"]] == [True] * 3
    cluster.assert_contents("disk@old", image)
