"""Decides which backups a repository must still have. Times are values of a logical clock.

An operation whose outcome is unknown may have had its effect, so no verdict depends on timing.
"""

import dataclasses
import math
from typing import Optional

SCHEDULE_KEEP_COUNT = 2


@dataclasses.dataclass(frozen=True)
class Snapshot:
    name: str
    identity: str
    earliest_time: float  # It was taken between these two times.
    latest_time: float


@dataclasses.dataclass
class Backup:
    """A request for a backup, which may have written one between `start` and `end`."""
    snapshot: Snapshot
    start: float
    end: float = math.inf
    is_scheduled: bool = False
    is_confirmed: bool = False


@dataclasses.dataclass
class Prune:
    """Removes the backups of `snapshot_name`, or else those beyond `keep_count`."""
    snapshot_name: Optional[str] = None
    keep_count: int = 0
    accept_time: float = math.inf  # When its command returned.
    end: float = math.inf
    is_cancelled: bool = False  # Without a warning that it may still finish.


@dataclasses.dataclass
class Lineage:
    """One cluster's backups of one volume."""
    backups: list[Backup] = dataclasses.field(default_factory=list)
    prunes: list[Prune] = dataclasses.field(default_factory=list)

    def list_newer_backups(self, backup: Backup, end: float) -> list[Backup]:
        """Returns the others that can exist before `end`, and can count as newer."""
        # A request can reuse the backup of an earlier request for the same snapshot.
        start = min(other.start for other in self.backups if other.snapshot == backup.snapshot)
        return [other for other in self.backups
                if other is not backup and other.start < end and (
                    other.snapshot.latest_time >= backup.snapshot.earliest_time
                    or not other.is_scheduled and other.end > start)]

    def may_remove_backup(self, prune: Prune, backup: Backup) -> bool:
        if prune.is_cancelled or prune.accept_time < backup.start:
            return False
        if prune.snapshot_name is not None:
            return prune.snapshot_name == backup.snapshot.name
        return len(self.list_newer_backups(backup, prune.end)) >= prune.keep_count

    def is_backup_required(self, backup: Backup) -> bool:
        if backup.is_scheduled and SCHEDULE_KEEP_COUNT <= sum(
                other.is_scheduled for other in self.list_newer_backups(backup, math.inf)):
            return False
        return backup.is_confirmed and not any(
            self.may_remove_backup(prune, backup) for prune in self.prunes)

    def list_required_snapshots(self) -> set[Snapshot]:
        return {backup.snapshot for backup in self.backups if self.is_backup_required(backup)}
