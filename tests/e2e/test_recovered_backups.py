"""Backups of a consistency group's snapshot that a catalog restore has recovered."""

from known_issues.backup_steps import GROUP, create_backup, list_backups, run_backup_command
from known_issues.standby_steps import NAMES, MakeCluster, start_sites
from support.catalog_backup import back_up_catalog
from support.cluster import MIB, Cluster


def start_sites_with_recovered_snapshot(make_cluster: MakeCluster) -> list[Cluster]:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    source.run_command("volume", "attach", *NAMES, "--gateway", "gateway-0")
    backup_path = back_up_catalog(source)
    source.run_command("snapshot", "create", *GROUP, "monday")
    source.run_command("catalog", "restore", backup_path)
    source.wait_until_healthy()
    return [source, target]


def test_group_backup_is_whole_without_a_volume_created_after_the_restore(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites_with_recovered_snapshot(make_cluster)
    source.run_command("volume", "create", "later", "--size", MIB, *GROUP)
    run_backup_command(source, "create", *GROUP, "monday")
    run_backup_command(target, "restore", "--all", "monday")

    assert {volume["name"] for volume in target.query_json("volume", "list")} == set(NAMES)


def test_group_backup_is_incomplete_without_a_member_that_has_rejoined(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites_with_recovered_snapshot(make_cluster)
    source.run_command("snapshot", "delete", f"{NAMES[1]}@monday")
    source.run_command("volume", "leave", NAMES[1])
    source.run_command("volume", "join", NAMES[1], *GROUP)
    run_backup_command(source, "create", f"{NAMES[0]}@monday")
    result = run_backup_command(target, "restore", "--all", "monday", check=False)

    assert result.returncode == 1 and "has 1 of its 2 volumes" in result.stderr, result


def test_group_backup_is_incomplete_without_a_member_imported_after_the_restore(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    create_backup(source, *GROUP, "monday")
    backup_path = back_up_catalog(target)
    run_backup_command(target, "restore", f"{NAMES[0]}@monday", NAMES[0], *GROUP)
    target.run_command("volume", "attach", NAMES[0], "--gateway", "gateway-0")
    target.run_command("catalog", "restore", backup_path)
    target.wait_until_healthy()
    run_backup_command(target, "restore", f"{NAMES[1]}@monday", NAMES[1], *GROUP)
    target.run_command("snapshot", "delete", f"{NAMES[1]}@monday")
    run_backup_command(target, "create", f"{NAMES[0]}@monday")

    assert [backup["group_volume_count"] for backup in list_backups(source)] == [2, 2, 2]


def test_restore_of_all_volumes_fails_for_an_older_repository_until_listings_are_trusted(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    (source.directory.parent / "offsite/steadydisk-indexed").unlink()
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    source.run_command("snapshot", "create", *GROUP, "monday")
    run_backup_command(source, "create", *GROUP, "monday")
    result = run_backup_command(target, "restore", "--all", "monday", check=False)

    assert result.returncode == 1 and "others may be missing" in result.stderr, result
    assert {volume["name"] for volume in target.query_json("volume", "list")} == set(NAMES)
    source.run_command(*result.stderr.split("`")[1].split()[1:])
    source.run_command("snapshot", "delete", f"{NAMES[0]}@monday")
    source.run_command("volume", "delete", NAMES[0])
    run_backup_command(source, "restore", "--all", "monday")
