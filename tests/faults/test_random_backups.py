"""One short run of the random backup test, and the rules of its retention model."""

import contextlib

import pytest

from faults.random_backups import RandomBackupRun
from faults.retention_model import Backup, Lineage, Prune, Snapshot


def test_backups_and_promotions_are_exact_under_random_faults() -> None:
    """With a short listing, a prune of release 0.3.0 removes backups that it should keep."""
    with contextlib.ExitStack() as stack:
        run = RandomBackupRun(stack, seed=103)
        run.run_and_check([
            "run_backup", "run_backup", "run_backup", "prune_with_each_listing_fault", "run_prune",
            "run_schedule", "restart_daemons", "restore_catalog", "run_prune", "run_switchover",
            "run_backup", "run_failover"])


def make_backup(name: str, time: int, is_scheduled: bool = False) -> Backup:
    return Backup(Snapshot(name, name, time, time + 1), time + 2, time + 3, is_scheduled, True)


@pytest.mark.parametrize("prune, expected_names", [
    (Prune(snapshot_name="b"), "ac"),
    (Prune(snapshot_name="b", is_cancelled=True), "abc"),
    (Prune(snapshot_name="b", accept_time=21), "abc"),
    (Prune(keep_count=1), "c"),
    (Prune(keep_count=2), "bc"),
    (Prune(keep_count=3), "abc"),
    (Prune(keep_count=1, accept_time=25, end=26), "bc"),
    (Prune(keep_count=1, accept_time=15), "bc")])
def test_model_requires_what_a_prune_may_not_remove(prune: Prune, expected_names: str) -> None:
    lineage = Lineage([make_backup("a", 10), make_backup("b", 20), make_backup("c", 30)], [prune])
    assert {snapshot.name for snapshot in lineage.list_required_snapshots()} == set(expected_names)


def test_model_lets_a_schedule_remove_only_its_own_oldest_backups() -> None:
    lineage = Lineage([make_backup(name, 10 * index, is_scheduled=name in "bce")
                       for index, name in enumerate("abcde")])
    assert {snapshot.name for snapshot in lineage.list_required_snapshots()} == set("acde")
