"""Commands that meet a revert, an import or a catalog restore which has not finished."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from support.catalog_backup import back_up_catalog, restore_catalog
from support.cluster import BINARY, MIB, TIMEOUT_SECONDS, run_steadydisk, wait_until
from support.nbd_client import NbdClient
from support.process_cluster import ProcessCluster
from support.relay import Relay
from support.spares import list_groups


@pytest.fixture
def stalled_cluster(process_cluster: ProcessCluster) -> ProcessCluster:
    """The volume db has the snapshots monday and tuesday, and no quorum."""
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    cluster.create_attached_volume("db", MIB)
    for name in ("monday", "tuesday"):
        cluster.write_export("db", name[0].encode() * MIB)
        cluster.run_command("snapshot", "create", f"db@{name}")
    cluster.run_command("volume", "detach", "db", "--force")
    cluster.kill_processes("node-1", "node-2")
    return cluster


def test_replaced_revert_fails_although_the_later_one_has_ended(
        stalled_cluster: ProcessCluster) -> None:
    cluster = stalled_cluster
    arguments = ["snapshot", "revert", "db@monday", "--request-id", "first"]
    cluster.run_command(*arguments, "--no-wait")
    command = subprocess.Popen([BINARY, "--config", cluster.config_path, *arguments],
                               stderr=subprocess.PIPE, text=True)
    cluster.stack.enter_context(command)
    cluster.stack.callback(command.kill)
    cluster.run_command("snapshot", "revert", "db@tuesday", "--no-wait")
    assert "has replaced the revert" in command.communicate(timeout=TIMEOUT_SECONDS)[1]

    for name in ("node-1", "node-2"):
        cluster.start_process(name)
    cluster.run_command("volume", "wait", "db")
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and "has replaced the revert" in result.stderr


def test_wait_fails_for_a_revert_that_has_not_started(process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.start_cluster(nodes=3)
    group = ["--consistency-group", "db"]
    cluster.run_command("volume", "create", "data", "log", "--size", MIB, *group)
    cluster.run_command("snapshot", "create", *group, "monday")
    cluster.kill_processes("node-1", "node-2")
    command = subprocess.Popen([BINARY, "--config", cluster.config_path, "snapshot", "revert",
                                *group, "monday"])
    cluster.stack.enter_context(command)
    cluster.stack.callback(command.kill)
    wait_until(lambda: cluster.query_json("volume", "show", "log")["state"] == "reverting",
               "the revert is accepted")
    result = cluster.run_command("volume", "wait", "log", check=False)
    assert result.returncode == 1 and "has not started" in result.stderr


def test_reverting_volume_is_salvaged_as_inexact_and_can_be_deleted(
        stalled_cluster: ProcessCluster, tmp_path: Path) -> None:
    cluster = stalled_cluster
    cluster.run_command("snapshot", "revert", "db@monday", "--no-wait")
    result = cluster.run_command("--json", "volume", "salvage", "db", "--allow-inexact",
                                 "--output", tmp_path / "image")
    assert "unfinished revert" in json.loads(result.stdout)["inexact_cause"]
    cluster.run_command("snapshot", "delete", "db@tuesday")
    cluster.run_command("volume", "delete", "db", "--force")
    assert cluster.query_json("snapshot", "list") == []


@pytest.mark.parametrize("is_reverted", [False, True])
def test_salvage_is_inexact_if_a_whole_revert_ran_during_it(process_cluster: ProcessCluster,
                                                            is_reverted: bool) -> None:
    cluster, image_path = process_cluster, process_cluster.directory / "image"
    cluster.start_cluster(nodes=3)
    cluster.run_command("volume", "create", "ledger", "--size", MIB)
    cluster.run_command("snapshot", "create", "ledger@monday")
    relay = Relay(cluster.stack, cluster.manager_addresses[0])
    relay.pause_pattern = b"ledger"
    config_path = cluster.directory / "relay.toml"
    config_path.write_text(f'managers = ["{relay.address}"]\n')
    with subprocess.Popen([BINARY, "--config", config_path, "--json", "volume", "salvage",
                           "ledger", "--output", image_path], stdout=subprocess.PIPE) as salvage:
        wait_until(relay.is_paused, "the salvage locates the volume")
        relay.forwarding.set()
        wait_until(lambda: image_path.exists() and relay.is_paused(), "it locates it again")
        if is_reverted:
            cluster.run_command("snapshot", "revert", "ledger@monday")
        relay.resume_forwarding()
        report = json.loads(salvage.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert ("during the salvage" in (report["inexact_cause"] or "")) == is_reverted


def test_abort_import_refuses_a_request_id() -> None:
    result = run_steadydisk("snapshot", "abort-import", "db", "--request-id", "1", check=False)
    assert result.returncode == 2 and "does not support --request-id" in result.stderr


def test_salvage_calls_no_truncated_image_exact(process_cluster: ProcessCluster) -> None:
    cluster, data = process_cluster, os.urandom(32 * MIB)
    cluster.start_cluster(nodes=7)
    cluster.create_attached_volume("disk", 4 * MIB)
    backup_path = back_up_catalog(cluster)
    cluster.run_command("volume", "resize", "disk", "--size", len(data))
    NbdClient(cluster, "disk").write_range(data)
    cluster.wait_until_healthy()
    # An added group loses two voters, and the first group as few members as possible.
    first_group, *added_groups = list_groups(cluster, "disk")
    lost_nodes = min(({*group["nodes"]} - {name} for group in added_groups
                      for name in group["nodes"]),
                     key=lambda pair: len(pair & {*first_group["nodes"], first_group["spare"]}))
    cluster.kill_processes("etcd-0", "manager-0", *lost_nodes)
    restore_catalog(cluster, backup_path)
    cluster.wait_until_joined()
    wait_until(lambda: all(cluster.get_node_state(name) == "down" for name in lost_nodes),
               f"{lost_nodes} are down")

    image_path = cluster.directory / "salvaged.raw"
    result = cluster.run_command("volume", "salvage", "disk", "--output", image_path, "--json",
                                 check=False)
    assert not json.loads(result.stdout).get("is_exact") or image_path.read_bytes() == data
