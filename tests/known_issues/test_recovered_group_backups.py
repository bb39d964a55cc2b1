"""Backups of a consistency group's snapshot that a catalog restore has recovered."""

from known_issues.backup_steps import GROUP, run_backup_command
from known_issues.expectations import expect_success, fails_always
from known_issues.standby_steps import NAMES, MakeCluster, start_sites
from support.catalog_backup import back_up_catalog
from support.cluster import MIB


@fails_always
def test_group_backup_is_whole_without_a_later_volume_that_the_restore_recovered(
        make_cluster: MakeCluster) -> None:
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", MIB, *GROUP)
    source.run_command("volume", "attach", *NAMES, "--gateway", "gateway-0")
    backup_path = back_up_catalog(source)
    source.run_command("snapshot", "create", *GROUP, "monday")
    source.run_command("volume", "create", "later", "--size", MIB, *GROUP)
    source.run_command("volume", "attach", "later", "--gateway", "gateway-0")
    source.run_command("catalog", "restore", backup_path)
    source.wait_until_healthy()
    run_backup_command(source, "create", *GROUP, "monday")

    expect_success(run_backup_command(target, "restore", "--all", "monday", check=False))
