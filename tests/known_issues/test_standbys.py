"""A second site that follows the backups of the first."""

import shutil

from known_issues.backup_steps import OFFSITE, create_backup
from known_issues.expectations import expect_true, fails_always
from known_issues.standby_steps import MakeCluster, get_standby, start_sites
from support.cluster import MIB, wait_until

MAX_LAG = ("--max-lag", "10s")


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
