"""Standbys after a catalog restore."""

import os
import shutil
import time

from known_issues.backup_steps import (
    GROUP, OFFSITE, add_directory_repository, create_backup, run_backup_command,
    start_with_repository)
from known_issues.standby_steps import NAMES, MakeCluster, start_sites
from known_issues.steps import BLOCK_BYTES, attach_volume, run_catalog_restore
from support.api import ApiClient
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, Cluster, assert_failure, wait_until
from support.process_cluster import ProcessCluster

MAX_LAG = ("--max-lag", "10s")


def corrupt_block(site: Cluster, block: bytes) -> None:
    pack, = (path for path in site.directory.parent.glob("offsite/lineages/*/*.pack")
             if block in path.read_bytes())
    pack.write_bytes(pack.read_bytes().replace(block, b"damage" + block[6:]))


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

    assert_failure(result, "standby that a catalog restore has lost")
    assert any("lost the standby" in cause for cause in causes), causes
    for command in (("snapshot", "create", *GROUP, "mixed"),
                    ("backup", "create", *GROUP, "first", *OFFSITE)):
        assert_failure(target.run_command(*command, check=False), "catalog restore has lost")
    target.run_command("volume", "create", "other", "--size", MIB)
    target.run_command("snapshot", "schedule", "set", "all", "--all", "--every", "1s", "--keep", 9)
    wait_until(lambda: len(target.query_json("snapshot", "list", "other")) > 1, "two runs are due")
    assert "all" not in [snapshot["schedule"] for name in NAMES
                         for snapshot in target.query_json("snapshot", "list", name)]
    target.run_command("standby", "remove", *GROUP)
    target.run_command("volume", "attach", *NAMES, "--gateway", "gateway-0")
    assert not any("standby" in cause for cause in target.get_status()["causes"])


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
    snapshot = target.query_json("standby", "status")[0]["snapshot"]
    result = target.run_command("standby", "promote", "db", check=False)

    assert result.returncode == 0 or snapshot is None, f"{snapshot=}, but {result.stderr}"


def test_lost_standby_without_its_name_is_not_demoted(make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.create_attached_volume("db", MIB)
    create_backup(source, "db@first")
    backup_path = back_up_catalog(target)
    target.run_command("standby", "create", "db", *OFFSITE, *MAX_LAG)
    target.run_command("catalog", "restore", backup_path)
    name, = (volume["name"] for volume in target.query_json("volume", "list"))

    assert_failure(target.run_command("standby", "demote", name, *OFFSITE, *MAX_LAG, check=False),
                   "standby create")


def test_lost_standby_without_its_group_is_not_demoted(make_cluster: MakeCluster,
                                                       process_cluster: ProcessCluster) -> None:
    source, target = make_cluster("first"), process_cluster
    source.start_cluster(nodes=3, capacity="64MiB")
    add_directory_repository(source, start_with_repository(target))
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    create_backup(source, *GROUP, "first")
    backup_path = back_up_catalog(target)
    target.run_command("standby", "create", *GROUP, *OFFSITE, *MAX_LAG)
    api = ApiClient(target.add_api_daemon(), None)
    for name in NAMES:  # A volume with labels keeps its name.
        api.change_volume("LabelVolume", name, request_id=name, labels={"owner": "payments"})
    run_catalog_restore(target, backup_path)

    assert_failure(target.run_command("standby", "demote", *NAMES, *OFFSITE, *MAX_LAG, check=False),
                   "standby create")
