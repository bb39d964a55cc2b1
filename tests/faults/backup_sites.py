"""The clusters of the random backup test, and the record of their volumes' contents."""

import contextlib
import dataclasses
import itertools
import json
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any, Optional

from faults.retention_model import Backup, Lineage, Prune, Snapshot
from faults.s3_fault_proxy import S3FaultProxy
from known_issues.backup_steps import start_backup_cluster
from known_issues.s3_steps import SERVER_URL, add_repository
from known_issues.steps import run_with_timeout
from support.cluster import MIB
from support.process_cluster import ProcessCluster

VOLUME_BYTES = 512 << 10
COMMAND_TIMEOUT_SECONDS = 60
ATTEMPT_COUNT = 3

Contents = dict[str, bytes]  # By volume.
logical_clock = itertools.count()


class RefusalError(Exception):
    """A command has failed or timed out. That is no wrong result."""


class Client:
    """Runs the commands of a new cluster, which has the repository at `endpoint`."""

    def __init__(self, stack: contextlib.ExitStack, capacity_bytes: int,
                 endpoint: str = SERVER_URL) -> None:
        self.cluster = ProcessCluster(stack)
        start_backup_cluster(self.cluster, capacity_bytes=capacity_bytes)
        add_repository(self.cluster, endpoint=endpoint)

    def try_command(self, *arguments: object, timeout_seconds: int = COMMAND_TIMEOUT_SECONDS
                    ) -> subprocess.CompletedProcess[str]:
        return run_with_timeout(self.cluster, *arguments, "--json", timeout_seconds=timeout_seconds)

    def run_command(self, *arguments: object, attempt_count: int = 1) -> Any:
        for _ in range(attempt_count):
            if (result := self.try_command(*arguments)).returncode == 0:
                return json.loads(result.stdout or "null")
        raise RefusalError(f"{arguments}: returncode={result.returncode} {result.stderr[-600:]}")

    def retry_command(self, *arguments: object) -> Any:
        return self.run_command(*arguments, attempt_count=ATTEMPT_COUNT)

    def attach_volumes(self, *names: str) -> dict[str, str]:
        """Returns the export of each volume."""
        return dict(self.retry_command(
            "volume", "attach", *names, "--gateway", "gateway-0")["nbd_exports"])

    def read_volumes(self, *names: str) -> Contents:
        return {name: self.cluster.read_export(export)
                for name, export in self.attach_volumes(*names).items()}


@dataclasses.dataclass
class Batch:
    id: Optional[int]  # None if its command has failed, or a catalog restore has followed.
    backups: list[Backup]
    prunes: list[Prune]


class Site(Client):
    def __init__(self, stack: contextlib.ExitStack, name: str) -> None:
        self.name = name
        self.proxy = S3FaultProxy(stack)
        super().__init__(stack, 64 * MIB, self.proxy.url)
        self.lineages: dict[str, Lineage] = defaultdict(Lineage)  # By volume.
        self.batches: list[Batch] = []  # Whose end is not known yet.
        self.catalog_backup: Optional[Path] = None
        self.catalog_batches: list[Batch] = []  # Those that are unfinished in `catalog_backup`.


class VolumeSet:
    """A consistency group or a single volume, and every state that its contents have had."""

    def __init__(self, site: Site, volumes: tuple[str, ...], group: Optional[str] = None) -> None:
        self.site = site  # Where it is writable.
        self.volumes = volumes
        self.name = group or volumes[0]
        self.options = ("--consistency-group", group) if group else ()
        self.states: list[Contents] = [dict.fromkeys(volumes, bytes(VOLUME_BYTES))]
        self.promotion_index = 0  # Of the state at which `site` took over.
        self.snapshots: dict[str, Snapshot] = {}  # By identity.
        self.state_ranges: dict[str, range] = {}  # By identity: the states that it may have.
        self.pending_identities: set[str] = set()
        self.listing_time = self.listing_index = 0  # At the start of the last listing.

    def select_snapshot(self, name: str) -> tuple[str, ...]:
        return (*self.options, name) if self.options else (f"{self.name}@{name}",)

    def get_schedule_name(self) -> str:
        return f"{self.site.name}-{self.name}"

    def observe_snapshots(self, created_name: str = "") -> dict[str, dict[str, Snapshot]]:
        """Records `created_name` and the schedule's new snapshots.

        Returns the recorded snapshots that are ready, by name and then volume.
        """
        start = next(logical_clock)
        items = [item for item in self.site.retry_command("snapshot", "list")
                 if item["volume"] in self.volumes]
        ready_snapshots: dict[str, dict[str, Snapshot]] = defaultdict(dict)
        for item in items:
            name, identity = item["name"], item["identity"]
            is_scheduled = name.startswith(self.get_schedule_name())
            if identity not in self.snapshots and (is_scheduled or name == created_name):
                snapshot = Snapshot(name, identity, self.listing_time, next(logical_clock))
                self.snapshots[identity] = snapshot
                self.state_ranges[identity] = range(self.listing_index, len(self.states))
                self.pending_identities.add(identity)
                if is_scheduled:
                    self.site.lineages[item["volume"]].backups.append(
                        Backup(snapshot, self.listing_time, is_scheduled=True))
            if identity in self.pending_identities:
                self.state_ranges[identity] = range(
                    self.state_ranges[identity].start, len(self.states))
            if identity in self.snapshots and item["state"] == "ready":
                self.pending_identities.discard(identity)
                ready_snapshots[name][item["volume"]] = self.snapshots[identity]
        self.listing_time, self.listing_index = start, len(self.states) - 1
        return {name: snapshots for name, snapshots in ready_snapshots.items()
                if len(snapshots) == len(self.volumes)}

    def record_demotion(self, identities: dict[str, str], name: str, state_index: int) -> None:
        """For the snapshots of the site that is no longer `self.site`."""
        for identity in identities.values():
            self.snapshots[identity] = Snapshot(name, identity, 0, next(logical_clock))
            self.state_ranges[identity] = range(state_index, state_index + 1)

    def find_state(self, identities: dict[str, str], contents: Contents) -> Optional[int]:
        """Returns the last state that has `contents`, and that all these snapshots may have."""
        return next((index for index in reversed(range(len(self.states))) if all(
            index in self.state_ranges.get(identity, ())
            and self.states[index][volume] == contents[volume]
            for volume, identity in identities.items())), None)
