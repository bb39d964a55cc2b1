"""A promotion of a standby that lacks space."""

import os

import nbd
import pytest

from known_issues.backup_steps import GROUP, OFFSITE, add_directory_repository, create_backup
from known_issues.expectations import expect_replies, fails_always, fails_sometimes, poll_until
from known_issues.standby_steps import (
    NAMES, MakeCluster, corrupt_block, expect_promotion, get_standby, start_sites)
from known_issues.steps import BLOCK_BYTES, attach_volume
from support.cluster import MIB, wait_until
from support.spares import wait_for_heartbeats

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


@fails_always
def test_promotion_leaves_space_for_other_volumes(make_cluster: MakeCluster) -> None:
    data_bytes = 8 * MIB
    source, target = start_sites(make_cluster)
    source.run_command("volume", "create", *NAMES, "--size", data_bytes, *GROUP)
    first, second = (attach_volume(source, name) for name in NAMES)
    source.write_export(first, os.urandom(data_bytes))
    create_backup(source, *GROUP, "first")
    target.run_command("standby", "create", *GROUP, *OFFSITE, *MAX_LAG)
    target.kill_processes("worker-0")
    with source.open_export(first) as handle:
        handle.trim(data_bytes, 0)  # The promotion has to restore these blocks.
    source.write_export(second, block := os.urandom(BLOCK_BYTES))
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
        handle.trim(5 * MIB, 0)  # The nodes are then below 90%.
        wait_for_heartbeats(target)
        target.run_command("standby", "promote", *GROUP, "--no-wait")
        poll_until(lambda: not target.query_json("standby", "status"), 5)

        with expect_replies():
            handle.pwrite(os.urandom(MIB), 0)
