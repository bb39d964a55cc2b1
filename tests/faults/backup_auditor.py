"""A cluster without faults, which checks the repository of the random backup test."""

import contextlib
import random
from typing import Any

from faults.backup_sites import ATTEMPT_COUNT, Client, RefusalError, Site, VolumeSet, logical_clock
from faults.retention_model import Snapshot
from known_issues.backup_steps import OFFSITE, delete_volumes
from support.cluster import MIB


class ViolationError(Exception):
    """The product has given a wrong result."""


class BackupAuditor(Client):
    def __init__(self, stack: contextlib.ExitStack, sites: list[Site],
                 volume_sets: list[VolumeSet]) -> None:
        super().__init__(stack, 64 * MIB)
        self.sites = sites
        self.volume_sets = {volume: volume_set for volume_set in volume_sets
                            for volume in volume_set.volumes}
        self.restore_count = 0
        self.first_cluster_id = ""

    def find_writer(self, entry: Any) -> Site:
        """The first call must have a backup of the first site."""
        cluster_id = entry["id"].split("-")[1]
        self.first_cluster_id = self.first_cluster_id or cluster_id
        return self.sites[cluster_id != self.first_cluster_id]

    def list_required_backups(self) -> list[tuple[Site, str, Snapshot]]:
        """Call it after a read of the repository, so that it knows every earlier scheduled run."""
        for volume_set in dict.fromkeys(self.volume_sets.values()):
            volume_set.observe_snapshots()
        return [(site, volume, snapshot) for site in self.sites
                for volume, lineage in site.lineages.items()
                for snapshot in lineage.list_required_snapshots()]

    def check_listing(self) -> list[Any]:
        """Returns the entries of the required backups. A listing can race with a prune."""
        for _ in range(ATTEMPT_COUNT):
            entries = {(self.find_writer(entry).name, entry["identity"]): entry
                       for volume in self.volume_sets
                       for entry in self.retry_command("backup", "list", volume, *OFFSITE)
                       if not entry["error"]}
            required = self.list_required_backups()
            missing = [f"{site.name}:{volume}@{snapshot.name}"
                       for site, volume, snapshot in required
                       if (site.name, snapshot.identity) not in entries]
            if not missing:
                self.confirm_scheduled_backups(entries)
                return [entries[site.name, snapshot.identity]
                        for site, _, snapshot in required]
        raise ViolationError(f"confirmed backups are lost: {sorted(missing)}")

    def confirm_scheduled_backups(self, entries: dict[tuple[str, str], Any]) -> None:
        for site in self.sites:
            for lineage in site.lineages.values():
                for backup in lineage.backups:
                    entry = entries.get((site.name, backup.snapshot.identity))
                    backup.is_confirmed |= bool(backup.is_scheduled and entry and entry["schedule"])

    def check_restore(self, entry: Any) -> None:
        volume, errors = entry["volume"], []
        for _ in range(ATTEMPT_COUNT):
            target = f"copy-{next(logical_clock)}"
            result = self.try_command("backup", "restore", "--id", entry["id"],
                                      f"{volume}@{entry['snapshot']}", target, *OFFSITE)
            if result.returncode == 0:
                break
            if result.returncode == 124:
                raise RefusalError(f"the restore of {entry} has timed out")
            errors.append(result.stderr)
            if entry["id"] not in {required["id"] for required in self.check_listing()}:
                return
        else:
            raise ViolationError(f"the restore of {entry} fails: {errors}")
        contents = {volume: self.read_volumes(target)[target]}
        if self.volume_sets[volume].find_state({volume: entry["identity"]}, contents) is None:
            raise ViolationError(f"the restore of {entry} has wrong contents")
        self.restore_count += 1
        self.retry_command("volume", "detach", target, "--force")
        delete_volumes(self.cluster, target)

    def check_random_restore(self, generator: random.Random) -> None:
        if entries := self.check_listing():
            self.check_restore(generator.choice(sorted(entries, key=lambda entry: entry["id"])))

    def check_all_restores(self) -> None:
        for entry in self.check_listing():
            self.check_restore(entry)
