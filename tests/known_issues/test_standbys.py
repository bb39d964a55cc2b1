"""A second site that follows the backups of the first."""

import os
import shutil
import time
from typing import Any, Callable

from known_issues.backup_steps import (
    GROUP, OFFSITE, add_directory_repository, create_backup, list_backups, run_backup_command)
from known_issues.expectations import expect_true, fails_always, fails_sometimes, poll_until
from known_issues.steps import BLOCK_BYTES, attach_volume, run_with_timeout
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, Cluster, wait_until

MakeCluster = Callable[[str], Cluster]
NAMES = ("db-data", "db-log")
MAX_LAG = ("--max-lag", "10s")


def start_sites(make_cluster: MakeCluster, capacity: str = "64MiB",
                **options: bool) -> list[Cluster]:
    sites = [make_cluster("first"), make_cluster("second")]
    for site in sites:
        site.start_cluster(nodes=3, capacity=capacity, **options)
        add_directory_repository(site, site.directory.parent / "offsite")
    return sites


def get_standby(site: Cluster) -> Any:
    return site.query_json("standby", "status")[0]


def corrupt_block(site: Cluster, block: bytes) -> None:
    pack, = (path for path in site.directory.parent.glob("offsite/lineages/*/*.pack")
             if block in path.read_bytes())
    pack.write_bytes(pack.read_bytes().replace(block, b"damage" + block[6:]))


@fails_always
def test_catalog_restore_reports_a_lost_demotion(make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    create_backup(source, *GROUP, "first")
    run_backup_command(target, "restore", "--all", "first")
    backup_path = back_up_catalog(target)
    target.run_command("standby", "demote", *GROUP, *OFFSITE, *MAX_LAG)
    time.sleep(1.1)  # A standby imports only snapshots of a later second.
    target.kill_processes("worker-0")
    for name in NAMES:
        source.write_export(attach_volume(source, name), block := os.urandom(BLOCK_BYTES))
    create_backup(source, *GROUP, "second")
    corrupt_block(source, block)  # It holds the second volume back.
    target.start_process("worker-0")
    wait_until(lambda: "second" in target.run_command("snapshot", "list", NAMES[0]).stdout,
               "the first volume has imported the second backup")
    target.run_command("catalog", "restore", backup_path)
    target.run_command("snapshot", "abort-import", NAMES[1], check=False)
    causes = target.get_status()["causes"]
    result = target.run_command("volume", "attach", *NAMES, "--gateway", "gateway-0", check=False)

    if result.returncode == 0 and not any("standby" in cause for cause in causes):
        have_data = {any(target.read_export(attach_volume(target, name))) for name in NAMES}
        expect_true(len(have_data) == 1, f"the volumes are at different snapshots, and {causes=}")


@fails_sometimes
def test_standby_leaves_an_interrupted_import_of_a_damaged_backup(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster, "192MiB")
    source.create_attached_volume("db", 48 * MIB)
    create_backup(source, "db@first")
    target.run_command("standby", "create", "db", *OFFSITE, *MAX_LAG)
    target.kill_processes("worker-0")
    source.write_export("db", contents := os.urandom(48 * MIB))
    create_backup(source, "db@damaged")
    corrupt_block(source, contents[-BLOCK_BYTES:])
    target.start_process("worker-0")
    poll_until(lambda: target.query_json("volume", "show", "db")["state"] == "importing")
    target.kill_processes("worker-0")
    target.start_process("worker-0")
    poll_until(lambda: "corrupt" in str(get_standby(target)["last_error"]))
    source.run_command("snapshot", "create", "db@intact")
    run_backup_command(source, "create", "db@intact", "--full")

    expect_true(poll_until(lambda: get_standby(target)["snapshot"] == "intact"),
                get_standby(target)["last_error"])


@fails_always
def test_switch_back_follows_volumes_that_were_standbys_one_by_one(
        make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster)
    first.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    create_backup(first, *GROUP, "seed")
    if second.run_command("standby", "create", *NAMES, *OFFSITE, check=False).returncode != 0:
        return  # A refusal is right too.
    second.run_command("standby", "promote", *NAMES)
    first.run_command("standby", "demote", *GROUP, *OFFSITE, *MAX_LAG)
    time.sleep(1.1)
    snapshot = second.query_json("standby", "demote", *NAMES, *OFFSITE)[0]["snapshot"]
    run_backup_command(second, "create", *(f"{name}@{snapshot}" for name in NAMES))
    result = run_with_timeout(first, "standby", "promote", *GROUP, "--at", snapshot)

    expect_true(result.returncode != 124 or get_standby(first)["last_error"],
                f"the promotion waits without an error: {first.query_json('standby', 'status')}")


@fails_always
def test_standby_imports_a_group_backup_that_preceded_a_join(make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    source.run_command("volume", "create", "db-temp", "--size", MIB)
    create_backup(source, *GROUP, "first")
    target.run_command("standby", "create", *GROUP, *OFFSITE, *MAX_LAG)
    source.run_command("snapshot", "create", *GROUP, "second")
    source.run_command("volume", "join", "db-temp", *GROUP)
    run_backup_command(source, "create", *GROUP, "second")
    assert len(list_backups(source, "--all", "second")) == len(NAMES)
    poll_until(lambda: (standby := get_standby(target))["snapshot"] == "second"
               or "3 volumes" in str(standby["last_error"]))

    expect_true(get_standby(target)["snapshot"] == "second", get_standby(target)["last_error"])


@fails_always
def test_demoted_volume_follows_or_names_a_source_with_another_key(
        make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster, tls=True, is_encrypted=True)
    for source, target in ((first, second), (second, first)):
        shutil.copytree(source.directory / "keys", target.directory / "keys", dirs_exist_ok=True)
        source.run_command("volume", "create", "db", "--size", MIB)
    first.run_command("snapshot", "create", "db@last")
    first.run_command("snapshot", "export", "db@last", first.directory / "db.sdb")
    second.run_command("snapshot", "import", first.directory / "db.sdb", "db")
    if first.run_command("standby", "demote", "db", *OFFSITE, *MAX_LAG, check=False).returncode:
        return  # A refusal is right too.
    time.sleep(2)
    create_backup(second, "db@next")
    wait_until(lambda: (standby := get_standby(first))["snapshot"] == "next"
               or "key" in str(standby["last_error"]), "the standby has tried the backup")

    error = str(get_standby(first)["last_error"])
    expect_true("permission denied" not in error, error)


@fails_always
def test_resumed_standby_reports_only_a_recovery_point_that_exists(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.create_attached_volume("db", MIB)
    create_backup(source, "db@first")
    target.run_command("standby", "create", "db", *OFFSITE, *MAX_LAG)
    backup_path = back_up_catalog(target)
    create_backup(source, "db@second")
    wait_until(lambda: [snapshot["name"] for snapshot in target.query_json("snapshot", "list", "db")
                        ] == ["second"], "the previous recovery point is deleted")
    shutil.rmtree(target.directory.parent / "offsite/lineages")  # Nothing more can be imported.
    target.run_command("catalog", "restore", backup_path)
    target.run_command("standby", "resume", "db")
    snapshot = get_standby(target)["snapshot"]
    result = target.run_command("standby", "promote", "db", check=False)

    expect_true(result.returncode == 0 or snapshot is None, f"{snapshot=}, but {result.stderr}")
