"""A second site that follows the backups of the first."""

import os
import shutil
import time

from known_issues.backup_steps import GROUP, OFFSITE, create_backup, run_backup_command
from known_issues.expectations import expect_true, fails_always
from known_issues.standby_steps import NAMES, MakeCluster, corrupt_block, get_standby, start_sites
from known_issues.steps import BLOCK_BYTES, attach_volume
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, wait_until

MAX_LAG = ("--max-lag", "10s")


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


@fails_always
def test_demoted_volume_follows_a_source_with_another_key(make_cluster: MakeCluster) -> None:
    first, second = start_sites(make_cluster, tls=True, is_encrypted=True)
    for source, target in ((first, second), (second, first)):
        shutil.copytree(source.directory / "keys", target.directory / "keys", dirs_exist_ok=True)
        source.run_command("volume", "create", "db", "--size", MIB)
    first.run_command("standby", "demote", "db", *OFFSITE, *MAX_LAG)
    create_backup(second, "db@next")
    wait_until(lambda: (standby := get_standby(first))["snapshot"] == "next" or
               "different keys" in (standby["last_error"] or ""), "the import has been tried")

    expect_true(get_standby(first)["snapshot"] == "next", "the standby cannot follow")
