"""Promotions and demotions that must neither use outdated contents nor wait without end."""

import os
import subprocess
import time

import nbd
import pytest

from known_issues.backup_steps import GROUP, OFFSITE, create_backup, run_backup_command
from known_issues.expectations import expect_true, poll_until
from known_issues.standby_steps import (
    NAMES, MakeCluster, corrupt_block, expect_promotion, get_standby, start_sites)
from known_issues.steps import NEW_BLOCK, attach_volume
from support.cluster import BINARY, MIB, Cluster, wait_until

MAX_LAG = ("--max-lag", "2s")


def test_demoted_site_ignores_outdated_backups_of_the_former_site(
        make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster)
    first.create_attached_volume("db", MIB)
    create_backup(first, "db@seed")
    second.run_command("standby", "create", "db", *OFFSITE, "--max-lag", "10s")
    second.run_command("standby", "promote", "db")
    second.write_export(attach_volume(second, "db"), NEW_BLOCK)
    second.run_command("volume", "detach", "db", "--force")
    second.run_command("standby", "demote", "db", *OFFSITE, "--max-lag", "10s")
    time.sleep(3)  # The standby polls the repository for the first time.
    create_backup(first, "db@outdated")

    expect_true(not poll_until(lambda: get_standby(second)["snapshot"] == "outdated"),
                "the standby has replaced its write with contents from before the failover")


def test_promotion_at_a_passed_snapshot_ends(make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.create_attached_volume("db", MIB)
    for snapshot in ("first", "second"):
        create_backup(source, f"db@{snapshot}")
    target.run_command("standby", "create", "db", *OFFSITE, *MAX_LAG)

    with subprocess.Popen([BINARY, "--config", target.config_path, "standby", "promote", "db",
                           "--at", "first"]) as promotion:
        has_ended = poll_until(lambda: promotion.poll() is not None)
        promotion.kill()
    expect_true(has_ended, "the command waits for a snapshot that the standby never imports")


def test_promotion_after_a_test_promotion_has_the_newest_backup(make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster)
    first.create_attached_volume("db", MIB)
    create_backup(first, "db@seed")
    second.run_command("standby", "create", "db", *OFFSITE)
    second.run_command("standby", "promote", "db")
    first.write_export("db", NEW_BLOCK)
    create_backup(first, "db@newer")
    second.run_command("standby", "demote", "db", *OFFSITE)
    wait_until(lambda: get_standby(second)["last_error"], "the standby reports the newer backup")
    result = second.run_command("standby", "promote", "db", check=False)

    expect_true(result.returncode != 0 or
                second.read_export(attach_volume(second, "db")).startswith(NEW_BLOCK),
                "the promoted volume lacks a write that the first site has backed up")


def take_over_volume(site: Cluster) -> None:
    """Promotes "db", backs the common snapshot up as the manual prescribes, and writes."""
    snapshot = site.query_json("standby", "promote", "db")[0]["snapshot"]
    run_backup_command(site, "create", f"db@{snapshot}")
    site.write_export(attach_volume(site, "db"), os.urandom(len(NEW_BLOCK)))
    site.run_command("volume", "detach", "db", "--force")


def start_failed_over_sites(make_cluster: MakeCluster) -> list[Cluster]:
    first, second = start_sites(make_cluster)
    first.run_command("volume", "create", "db", "--size", MIB)
    create_backup(first, "db@seed")
    second.run_command("standby", "create", "db", *OFFSITE)
    take_over_volume(second)
    return [first, second]


def expect_refused_promotion(site: Cluster) -> None:
    """Repeats `promote`, which is refused in any case until the standby's first poll."""
    is_promoted = poll_until(
        lambda: site.run_command("standby", "promote", "db", check=False).returncode == 0)
    expect_true(not is_promoted, "promote without --at has kept the contents before the takeover")


def test_promotion_is_refused_after_a_backup_of_the_common_snapshot(
        make_cluster: MakeCluster) -> None:
    first, _ = start_failed_over_sites(make_cluster)
    first.run_command("standby", "demote", "db", *OFFSITE)

    expect_refused_promotion(first)


def test_promotion_is_refused_with_an_unknown_source_cluster(make_cluster: MakeCluster) -> None:
    first, second = start_failed_over_sites(make_cluster)
    create_backup(second, "db@newer")
    first.run_command("standby", "demote", "db", *OFFSITE, "--source-cluster", "0123abcd",
                      check=False)

    expect_refused_promotion(first)


def test_promotion_is_refused_after_a_second_takeover_with_a_common_backup(
        make_cluster: MakeCluster) -> None:
    first, second = start_failed_over_sites(make_cluster)
    first.run_command("standby", "demote", "db", *OFFSITE)
    time.sleep(1.1)  # A standby imports only snapshots of a later second.
    create_backup(second, "db@common")
    wait_until(lambda: get_standby(first)["snapshot"] == "common", "the first site has imported it")
    take_over_volume(first)
    create_backup(first, "db@newest")
    time.sleep(1.1)  # The demotion is later, so the standby does not import db@newest.
    second.run_command("snapshot", "delete", "db@common", "--force")
    second.run_command("standby", "demote", "db", *OFFSITE)

    expect_refused_promotion(second)


def test_partly_imported_standby_is_promoted_on_full_nodes(make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    for name in NAMES:
        source.write_export(attach_volume(source, name), os.urandom(MIB))
    create_backup(source, *GROUP, "first")
    target.run_command("standby", "create", *GROUP, *OFFSITE, *MAX_LAG)
    target.kill_processes("worker-0")
    for name in NAMES:
        source.write_export(attach_volume(source, name), block := os.urandom(len(NEW_BLOCK)))
    create_backup(source, *GROUP, "second")
    corrupt_block(source, block)  # It holds the second volume back.
    target.start_process("worker-0")
    wait_until(lambda: "corrupt" in (get_standby(target)["last_error"] or ""),
               "only the first volume has imported the second backup")
    target.create_attached_volume("filler", 128 * MIB)
    with target.open_export("filler") as handle, pytest.raises(nbd.Error):
        for offset in range(0, 128 * MIB, MIB):
            handle.pwrite(os.urandom(MIB), offset)
    wait_until(lambda: any("full" in cause for cause in target.get_status()["causes"]),
               "the manager knows that the nodes are full")

    expect_promotion(target)


def test_standby_with_imported_trims_is_promoted_on_nearly_full_nodes(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    first, second = (attach_volume(source, name) for name in NAMES)
    source.write_export(first, data := os.urandom(MIB))
    create_backup(source, *GROUP, "first")
    target.run_command("standby", "create", *GROUP, *OFFSITE, *MAX_LAG)
    target.kill_processes("worker-0")
    with source.open_export(first) as handle:
        handle.trim(MIB, 0)  # Restoring it exceeds the budget of a small revert.
    source.write_export(second, block := os.urandom(len(NEW_BLOCK)))
    create_backup(source, *GROUP, "second")
    corrupt_block(source, block)  # It holds the second volume back.
    target.start_process("worker-0")
    wait_until(lambda: "corrupt" in (get_standby(target)["last_error"] or ""),
               "only the first volume has imported the second backup")
    target.create_attached_volume("filler", 128 * MIB)
    step_bytes, filled_bytes = MIB // 4, 0
    with target.open_export("filler") as handle:
        with pytest.raises(nbd.Error):
            while True:
                handle.pwrite(os.urandom(step_bytes), filled_bytes)
                filled_bytes += step_bytes
        handle.trim(2 * MIB, 0)  # The nodes remain above 90%.

    expect_promotion(target)
    with target.open_export(attach_volume(target, NAMES[0])) as handle:
        assert handle.pread(MIB, 0) == data
