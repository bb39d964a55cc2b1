"""A promotion of a standby that waits for space."""

import os

from known_issues.backup_steps import GROUP, OFFSITE, add_directory_repository, create_backup
from known_issues.expectations import fails_sometimes
from known_issues.standby_steps import NAMES, MakeCluster, expect_promotion, get_standby
from known_issues.steps import attach_volume
from support.cluster import MIB, wait_until

MAX_LAG = ("--max-lag", "2s")


@fails_sometimes
def test_standby_is_promoted_after_a_partial_cut_with_trims(make_cluster: MakeCluster) -> None:
    data_bytes = 26 * MIB
    source, target = make_cluster("first"), make_cluster("second")
    for site, capacity in ((source, "128MiB"), (target, "76MiB")):
        site.start_cluster(nodes=3, capacity=capacity)
        add_directory_repository(site, site.directory.parent / "offsite")
    source.run_command("volume", "create", *NAMES, "--size", 2 * data_bytes, *GROUP)
    first, second = (attach_volume(source, name) for name in NAMES)
    source.write_export(first, os.urandom(data_bytes))
    create_backup(source, *GROUP, "first")
    target.run_command("standby", "create", *GROUP, *OFFSITE, *MAX_LAG)
    with source.open_export(first) as handle:
        handle.trim(data_bytes, 0)
    source.write_export(first, os.urandom(data_bytes), data_bytes)
    source.write_export(second, os.urandom(data_bytes))
    create_backup(source, *GROUP, "second")
    wait_until(lambda: "no space" in (get_standby(target)["last_error"] or ""),
               "the second volume's import lacks space")

    expect_promotion(target)
