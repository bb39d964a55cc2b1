"""Runs random backups, prunes, schedules and switchovers of two sites, under faults.

Each confirmed backup that no prune may have removed must restore exactly, and each promotion must
give the recovery point that it reports. A seed decides the steps, but not their timing.
"""

import argparse
import contextlib
import json
import math
import random
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any, Iterator, Optional, Sequence

import nbd

from faults.backup_auditor import BackupAuditor, ViolationError
from faults.backup_sites import (
    COMMAND_TIMEOUT_SECONDS, VOLUME_BYTES, Batch, RefusalError, Site, VolumeSet, logical_clock)
from faults.history import BLOCK_SIZE
from faults.retention_model import SCHEDULE_KEEP_COUNT, Backup, Prune, Snapshot
from faults.s3_fault_proxy import LINEAGE_PREFIX, LISTING_FAULTS, Fault, draw_fault
from known_issues.backup_steps import GROUP, OFFSITE
from known_issues.expectations import poll_until
from known_issues.standby_steps import NAMES
from known_issues.steps import run_catalog_restore
from support.catalog_backup import back_up_catalog
from support.process_cluster import make_clock_environment
from support.s3 import S3Server

ATOMIC_WRITE_BLOCKS = 16
FAULT_SECONDS = 2
MAX_OFFSET_SECONDS = 7200
PRUNE_LISTING_COUNT = 4
STANDBY_OPTIONS = (*GROUP, *OFFSITE, "--max-lag", "2s")
STEP_WEIGHTS = {
    "run_backup": 10, "run_prune": 9, "run_schedule": 2, "restart_daemons": 2, "save_catalogs": 1,
    "restore_catalog": 1, "run_switchover": 1, "run_failover": 2, "wait_and_restore": 2,
    "prune_with_each_listing_fault": 0.5}


class RandomBackupRun:
    def __init__(self, stack: contextlib.ExitStack, seed: int) -> None:
        self.seed = seed
        self.random = random.Random(seed)
        self.start_time = time.monotonic()
        S3Server(stack, "minio", Path(stack.enter_context(tempfile.TemporaryDirectory())))
        self.sites = [Site(stack, "first"), Site(stack, "second")]
        self.group = VolumeSet(self.sites[0], NAMES, GROUP[1])
        self.volume_sets = [self.group, VolumeSet(self.sites[0], ("single",))]
        self.auditor = BackupAuditor(stack, self.sites, self.volume_sets)
        self.counts: Counter[str] = Counter()

    def log_event(self, text: str) -> None:
        print(f"{time.monotonic() - self.start_time:6.1f} {text}", flush=True)

    def get_standby_site(self) -> Site:
        return next(site for site in self.sites if site is not self.group.site)

    def create_volumes(self) -> None:
        for volume_set in self.volume_sets:
            volume_set.site.run_command("volume", "create", *volume_set.volumes, "--size",
                                        VOLUME_BYTES, *volume_set.options)
            self.write_volumes(volume_set)
            self.back_up_without_faults(volume_set, self.create_snapshot(volume_set))
        self.auditor.check_listing()
        self.get_standby_site().run_command("standby", "create", *STANDBY_OPTIONS)

    def write_volumes(self, volume_set: VolumeSet) -> None:
        """Each request is atomic, so a concurrent snapshot has one of the recorded states."""
        volume_set.observe_snapshots()
        for volume, export in volume_set.site.attach_volumes(*volume_set.volumes).items():
            with volume_set.site.cluster.open_export(export) as handle:
                for is_trim in (False, True, False):
                    first = self.random.randrange(VOLUME_BYTES // BLOCK_SIZE)
                    count = self.random.randint(
                        1, ATOMIC_WRITE_BLOCKS - first % ATOMIC_WRITE_BLOCKS)
                    offset = first * BLOCK_SIZE
                    data = (bytes(BLOCK_SIZE) if is_trim
                            else self.random.randbytes(count * BLOCK_SIZE))
                    state = volume_set.states[-1]
                    volume_set.states.append(state | {
                        volume: state[volume][:offset] + data + state[volume][offset + len(data):]})
                    if is_trim:
                        handle.trim(len(data), offset)
                    else:
                        handle.pwrite(data, offset)
        volume_set.observe_snapshots()

    def create_snapshot(self, volume_set: VolumeSet, name: str = "") -> dict[str, Snapshot]:
        name = name or f"s{next(logical_clock)}"
        volume_set.site.run_command("snapshot", "create", *volume_set.select_snapshot(name))
        return volume_set.observe_snapshots(name)[name]

    def inject_fault(self, site: Site, probability: float = 0.7) -> None:
        fault = draw_fault(self.random)
        if self.random.random() < probability:
            self.log_event(f"  {site.name}: {fault}")
            site.proxy.set_fault(fault)

    def submit_batch(self, site: Site, batch: Batch, *arguments: object) -> Batch:
        site.batches.append(batch)
        result = site.try_command("backup", *arguments, *OFFSITE, "--no-wait")
        if result.returncode == 0:
            batch.id = json.loads(result.stdout)["id"]
            for prune in batch.prunes:
                prune.accept_time = next(logical_clock)
        self.log_event(f"  {site.name}: {arguments} batch={batch.id} {result.stderr.strip()}")
        return batch

    def submit_backup(self, volume_set: VolumeSet, snapshots: dict[str, Snapshot],
                      *options: str) -> Batch:
        backups = {volume: Backup(snapshot, next(logical_clock))
                   for volume, snapshot in snapshots.items()}
        for volume, backup in backups.items():
            volume_set.site.lineages[volume].backups.append(backup)
        return self.submit_batch(
            volume_set.site, Batch(None, list(backups.values()), []), "create",
            *volume_set.select_snapshot(snapshots[volume_set.volumes[0]].name), *options)

    def end_batch(self, site: Site, batch: Batch, is_successful: bool) -> None:
        site.batches = [other for other in site.batches if other is not batch]
        for backup in batch.backups:
            backup.end = next(logical_clock)
            backup.is_confirmed |= is_successful
        for prune in batch.prunes:
            prune.end = next(logical_clock)
            prune.accept_time = min(prune.accept_time, prune.end)
        self.counts["successful_batches" if is_successful else "unsuccessful_batches"] += 1

    def wait_for_batch(self, site: Site, batch: Batch,
                       timeout_seconds: int = COMMAND_TIMEOUT_SECONDS) -> bool:
        if batch.id is None:
            return False
        result = site.try_command("backup", "wait", batch.id, timeout_seconds=timeout_seconds)
        self.log_event(f"  {site.name}: batch={batch.id} returncode={result.returncode} "
                       f"{' '.join(result.stderr.split())[-400:]}")
        if result.returncode == 0:
            self.end_batch(site, batch, True)
        elif result.returncode != 124:
            self.cancel_batch(site, batch)  # Only the wait may have failed.
        return result.returncode == 0

    def cancel_batch(self, site: Site, batch: Batch) -> None:
        if batch.id is None or (result := site.try_command(
                "backup", "cancel", batch.id)).returncode != 0:
            return
        reply = json.loads(result.stdout)
        self.log_event(f"  {site.name}: cancelled batch={batch.id}: errors={reply['errors']} "
                       f"warnings={reply.get('warnings')}")
        for prune in batch.prunes:
            prune.is_cancelled = not reply.get("warnings") and all(
                "cancel" in error for error in reply["errors"]) and reply["succeeded_count"] == 0
        self.end_batch(site, batch, reply["succeeded_count"] == reply["job_count"])

    def finish_batch_randomly(self, site: Site, batch: Batch) -> None:
        """The batch and its fault can outlast the step."""
        outcome, delay_seconds = self.random.random(), self.random.choice((0, 0.05, 0.3))
        if outcome < 0.2:
            time.sleep(delay_seconds)
            self.cancel_batch(site, batch)
            site.proxy.set_fault(None)
        elif outcome < 0.7:
            self.wait_for_batch(site, batch, FAULT_SECONDS)
            site.proxy.set_fault(None)

    def wait_for_batches(self, site: Site) -> None:
        site.proxy.set_fault(None)
        for batch in list(site.batches):
            self.wait_for_batch(site, batch)
        if site.batches and not site.retry_command("backup", "jobs"):
            for batch in list(site.batches):
                self.end_batch(site, batch, False)

    def back_up_without_faults(self, volume_set: VolumeSet, snapshots: dict[str, Snapshot]) -> None:
        volume_set.site.proxy.set_fault(None)
        if not self.wait_for_batch(volume_set.site, self.submit_backup(volume_set, snapshots)):
            raise RefusalError(f"the backup of {snapshots} has failed")

    def run_backup(self) -> None:
        volume_set, source = self.random.choice(self.volume_sets), self.random.random()
        self.write_volumes(volume_set)
        existing = sorted(volume_set.observe_snapshots().values(), key=lambda snapshots: min(
            snapshot.latest_time for snapshot in snapshots.values()))
        name = existing[-1][volume_set.volumes[0]].name if existing else ""
        if source < 0.2 and existing:
            snapshots = existing[-1]
        elif source < 0.35 and not name.startswith(volume_set.get_schedule_name()) and (
                volume_set.site.try_command(
                    "snapshot", "delete", *volume_set.select_snapshot(name)).returncode == 0):
            snapshots = self.create_snapshot(volume_set, name)
        else:
            snapshots = self.create_snapshot(volume_set)
        self.inject_fault(volume_set.site, 0.5)
        self.finish_batch_randomly(volume_set.site, self.submit_backup(
            volume_set, snapshots, *["--full"] * (self.random.random() < 0.15)))

    def run_prune(self) -> None:
        volume_set = self.random.choice(self.volume_sets)
        site = self.random.choice([volume_set.site] * 3 + self.sites)
        volume = self.random.choice(volume_set.volumes)
        lineage = site.lineages[volume]
        selection, keep_count = self.random.random(), self.random.choice((1, 2, 3, 5, 30))
        if selection < 0.4 and lineage.backups:
            name = lineage.backups[-1 - int(selection * 10) % len(lineage.backups)].snapshot.name
            prune, arguments = Prune(snapshot_name=name), [f"{volume}@{name}"]
        else:
            prune, arguments = Prune(keep_count=keep_count), [volume, "--keep", str(keep_count)]
        lineage.prunes.append(prune)
        self.inject_fault(site, 0.85)
        self.finish_batch_randomly(
            site, self.submit_batch(site, Batch(None, [], [prune]), "prune", *arguments))
        self.auditor.check_listing()

    def prune_with_each_listing_fault(self) -> None:
        """No other job runs, so each kind of fault meets each of a prune's listings."""
        volume_set = self.random.choice(self.volume_sets)
        site, volume = volume_set.site, self.random.choice(volume_set.volumes)
        self.delete_schedules(site)
        self.wait_for_batches(site)
        for kind in LISTING_FAULTS:
            self.back_up_without_faults(volume_set, self.create_snapshot(volume_set))
            for skip_count in range(PRUNE_LISTING_COUNT):
                site.lineages[volume].prunes.append(prune := Prune(keep_count=30))
                site.proxy.set_fault(
                    Fault(kind, skip_count, 1, self.random.getrandbits(32), LINEAGE_PREFIX))
                self.log_event(f"  {site.name}: {site.proxy.fault}")
                self.wait_for_batch(site, self.submit_batch(
                    site, Batch(None, [], [prune]), "prune", volume, "--keep", prune.keep_count))
            self.auditor.check_listing()

    def run_schedule(self) -> None:
        """It keeps all its snapshots, because they are the only record of its runs."""
        volume_set = self.random.choice(self.volume_sets)
        volume_set.site.retry_command(
            "snapshot", "schedule", "set", volume_set.get_schedule_name(),
            *(volume_set.options or ("--volume", volume_set.name)), "--every", "1s", "--keep", 1000,
            *OFFSITE, "--keep-backups", SCHEDULE_KEEP_COUNT)
        for _ in range(3):
            self.inject_fault(volume_set.site, 0.4)
            self.write_volumes(volume_set)
            time.sleep(0.6)
            self.auditor.check_listing()
        if self.random.random() < 0.75:
            self.delete_schedules(volume_set.site)

    def delete_schedules(self, site: Site) -> None:
        for schedule in site.retry_command("snapshot", "schedule", "list"):
            site.run_command("snapshot", "schedule", "delete", schedule["name"])
        for volume_set in self.volume_sets:
            volume_set.observe_snapshots()

    def restart_daemons(self) -> None:
        """A manager returns with another clock offset."""
        site = self.random.choice([self.group.site, *self.sites])
        names = self.random.choice((["manager-0"], ["worker-0"], ["manager-0", "worker-0"]))
        offset_seconds = self.random.randint(-MAX_OFFSET_SECONDS, MAX_OFFSET_SECONDS)
        self.log_event(f"  {site.name}: {names} {offset_seconds=}")
        site.cluster.kill_processes(*names)
        site.cluster.environments["manager-0"] = make_clock_environment(offset_seconds)
        for name in names:
            site.cluster.start_process(name)
        site.cluster.wait_until_joined()

    def save_catalogs(self) -> None:
        for site in self.sites:
            site.catalog_backup = back_up_catalog(site.cluster)
            site.catalog_batches = list(site.batches)

    def restore_catalog(self) -> None:
        site = self.random.choice([self.group.site, *self.sites])
        assert site.catalog_backup
        self.log_event(f"  {site.name}: restoring the catalog")
        self.delete_schedules(site)
        run_catalog_restore(site.cluster, site.catalog_backup)
        site.batches += [batch for batch in site.catalog_batches
                         if all(batch is not other for other in site.batches)]
        for batch in site.batches:
            batch.id = None
            for backup in batch.backups:
                backup.end = math.inf
        self.delete_schedules(site)
        site.proxy.set_fault(None)
        poll_until(lambda: not site.retry_command("backup", "jobs"), COMMAND_TIMEOUT_SECONDS)
        self.wait_for_batches(site)
        site.retry_command("repository", "resume-pruning", OFFSITE[1])
        if site is not self.group.site:
            site.run_command("standby", "resume", *GROUP)
        self.counts["catalog_restores"] += 1

    def demote_group(self) -> dict[str, Snapshot]:
        site = self.group.site
        self.delete_schedules(site)
        site.retry_command("volume", "detach", *NAMES, "--force")
        name = site.run_command("standby", "demote", *STANDBY_OPTIONS)[0]["snapshot"]
        return self.group.observe_snapshots(name)[name]

    def promote_standby(self, *options: str) -> Optional[dict[str, Snapshot]]:
        """Returns the recovery point, or None after a refusal that has changed nothing."""
        site, group = self.get_standby_site(), self.group
        previous, = site.retry_command("standby", "status")
        result = site.try_command("standby", "promote", *GROUP, *options)
        if result.returncode != 0:
            self.log_event(f"  {site.name}: returncode={result.returncode} {result.stderr[-400:]}")
            if options or result.returncode == 124 or [
                    standby["state"] for standby in site.retry_command("standby", "status")
                    if not standby.get("is_request_pending")] != [previous["state"]]:
                raise RefusalError(f"the promotion has failed: {result.stderr[-400:]}")
            return None
        standby, = json.loads(result.stdout)
        self.log_event(f"  {site.name}: promoted at {standby['snapshot']}")
        group.observe_snapshots()
        identities, contents = get_identities(standby), site.read_volumes(*NAMES)
        index = group.find_state(identities, contents)
        if index is None or sorted(identities) != sorted(NAMES):
            raise ViolationError(f"the promoted contents differ from those of {standby}")
        earliest_index = max(group.state_ranges[identity].start if identity in group.state_ranges
                             else 0 for identity in get_identities(previous).values())
        if index < earliest_index and contents not in group.states[earliest_index:]:
            raise ViolationError(f"{standby} precedes the earlier recovery point {previous}")
        if options and contents != group.states[-1]:
            raise ViolationError(f"the switchover has lost writes: {standby}")
        if standby["source_snapshot"] and contents not in group.states[group.promotion_index:]:
            raise ViolationError(f"{standby} precedes the source's own promotion")
        self.counts["promotions"] += 1
        group.states.append(contents)
        return {volume: Snapshot(standby["snapshot"], identity, next(logical_clock),
                                 next(logical_clock)) for volume, identity in identities.items()}

    def take_over_group(self, site: Site, snapshots: dict[str, Snapshot]) -> None:
        self.group.site = site
        self.group.promotion_index = self.group.listing_index = len(self.group.states) - 1
        self.back_up_without_faults(self.group, snapshots)

    def run_switchover(self) -> None:
        """Follows "Switch back" in docs/operations/standby.md."""
        target = self.get_standby_site()
        self.write_volumes(self.group)
        self.inject_fault(self.group.site)
        with self.expire_faults():
            snapshots = self.demote_group()
        self.back_up_without_faults(self.group, snapshots)
        self.inject_fault(target)
        with self.expire_faults():
            promoted = self.promote_standby("--at", snapshots[NAMES[0]].name)
        assert promoted
        self.take_over_group(target, promoted)
        self.save_catalogs()  # A restore across a promotion needs an operator's choices.

    def run_failover(self) -> None:
        """Follows "The first site is lost" and "The first site returns"."""
        source, target = self.group.site, self.get_standby_site()
        self.write_volumes(self.group)
        self.submit_backup(self.group, self.create_snapshot(self.group))
        self.inject_fault(target)
        time.sleep(self.random.choice((0, 0.3, 1, 2)))
        self.delete_schedules(source)
        self.write_volumes(self.group)
        lost_index = len(self.group.states) - 1
        with self.expire_faults():
            if (promoted := self.promote_standby()) is None:
                return
        self.take_over_group(target, promoted)
        self.write_volumes(self.group)
        self.back_up_without_faults(self.group, self.create_snapshot(self.group))
        source.retry_command("volume", "detach", *NAMES, "--force")
        self.inject_fault(source)
        with self.expire_faults():
            standby, = source.run_command("standby", "demote", *STANDBY_OPTIONS)
        self.group.record_demotion(
            get_identities(standby), standby["snapshot"], lost_index)
        self.save_catalogs()

    @contextlib.contextmanager
    def expire_faults(self) -> Iterator[None]:
        """For a command that waits until the repository works."""
        timer = threading.Timer(FAULT_SECONDS, self.clear_faults)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()

    def clear_faults(self) -> None:
        for site in self.sites:
            site.proxy.set_fault(None)

    def wait_and_restore(self) -> None:
        for site in self.sites:
            self.wait_for_batches(site)
        self.auditor.check_random_restore(self.random)

    def run_steps(self, step_names: Sequence[str]) -> None:
        self.create_volumes()
        self.save_catalogs()
        for index, name in enumerate(step_names):
            self.log_event(f"step {index}: {name}")
            self.random = random.Random(f"{self.seed} {index}")  # Independent of earlier outcomes.
            getattr(self, name)()
            self.counts["steps"] += 1

    def run_and_check(self, step_names: Sequence[str]) -> None:
        """Raises ViolationError, or else the error that has ended the steps early."""
        try:
            self.run_steps(step_names)
            for site in self.sites:
                self.delete_schedules(site)
                self.wait_for_batches(site)
        except (RefusalError, nbd.Error) as error:
            self.log_event(f"refusal: {error}")
            self.clear_faults()
            self.auditor.check_all_restores()
            raise
        self.auditor.check_all_restores()
        self.counts["restores"] = self.auditor.restore_count
        for site in self.sites:
            self.counts += site.proxy.fault_counts
        self.log_event(str(dict(self.counts)))


def get_identities(standby: Any) -> dict[str, str]:
    return {member["volume"]: member["identity"] for member in standby["members"]}


def parse_options(arguments: Sequence[object]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--steps", type=int, default=60, help="for each seed")
    return parser.parse_args(list(map(str, arguments)))


def run_seeds(options: argparse.Namespace) -> bool:
    failed_seeds = []
    for seed in range(options.seed, options.seed + options.seed_count):
        with contextlib.ExitStack() as stack:
            try:
                RandomBackupRun(stack, seed).run_and_check(
                    random.Random(seed).choices(
                        list(STEP_WEIGHTS), list(STEP_WEIGHTS.values()), k=options.steps))
                print(f"PASS: {seed=}", flush=True)
            except (ViolationError, RefusalError, nbd.Error) as error:
                failed_seeds.append(seed)
                print(f"FAIL: {seed=}: {type(error).__name__}: {error}", flush=True)
    print(f"{failed_seeds=}")
    return not failed_seeds


if __name__ == "__main__":
    sys.exit(0 if run_seeds(parse_options(sys.argv[1:])) else 1)
