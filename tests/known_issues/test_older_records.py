"""Catalog records in which a manager of 0.2.0 has omitted newer fields."""

import contextlib
import json
from typing import Callable

from known_issues.expectations import expect_true, fails_always
from known_issues.steps import restart_daemon
from support.api_cluster import ApiCluster
from support.cluster import (
    BINARY, MIB, RELEASE_0_2_0_BINARY, Cluster, assert_failure, run_program, wait_until)
from support.process_cluster import ProcessCluster


@fails_always
def test_group_revert_refuses_snapshots_that_were_cut_separately(
        process_cluster: ProcessCluster) -> None:
    cluster = process_cluster
    cluster.binaries["manager-0"] = RELEASE_0_2_0_BINARY
    cluster.start_cluster(nodes=3, gateways=0)
    cluster.run_command("volume", "create", "data", "log", "--size", MIB)
    cluster.run_command("snapshot", "create", "--all", "first")
    restart_daemon(cluster, "manager-0")
    cluster.run_command("volume", "join", "data", "log", "--consistency-group", "database")

    result = cluster.run_command("snapshot", "revert", "--consistency-group", "database", "first",
                                 check=False)
    expect_true(result.returncode != 0, "the group is reverted to two separate cuts")
    assert_failure(result, "together")


@fails_always
def test_attachment_id_changes_in_a_migration_away_and_back(
        make_cluster: Callable[[], Cluster]) -> None:
    cluster = make_cluster()

    def are_gateways_up() -> bool:
        result = cluster.run_command("status", "--json", check=False)
        return bool(result.returncode == 0) and all(
            gateway["state"] == "up" for gateway in json.loads(result.stdout)["gateways"])

    def restart_manager(binary: str) -> None:
        cluster.kill_processes("manager-0")
        run_program(binary, "cluster", "start", cluster.directory, "manager-0")
        wait_until(are_gateways_up, "both gateways are up")

    with contextlib.ExitStack() as stack:
        client = ApiCluster(stack, cluster, "--gateways", 2).connect_client("admin", "platform")
        cluster.create_attached_volume("disk", MIB)
        first_id = client.call_method("GetVolume", name="disk").attachment_id
        assert first_id != 0
        restart_manager(RELEASE_0_2_0_BINARY)
        for gateway in ("gateway-1", "gateway-0"):
            cluster.run_command("volume", "migrate", "disk", "--to", gateway)
            cluster.run_command("volume", "migrate", "disk", "--finish")
        restart_manager(BINARY)
        second_id = client.call_method("GetVolume", name="disk").attachment_id

    expect_true(second_id != first_id, f"two attachments have attachment_id={first_id}")
