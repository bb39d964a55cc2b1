# A schedule kept one snapshot too many, and could fill the cluster for good

**Found by** `bench backup`, which failed at full size for lack of space.

**How it showed.** A run at a tenth of the size, but of the full duration, had the same failure. Used minus retained bytes stayed at three copies of the data throughout,
so no space leaked. But each volume had two of the schedule's snapshots, with `--keep 1`. Use peaked at 85%, and passed 90% after a node's loss. The next snapshot was
refused, and the nodes filled to 95%, where all writes stopped.

**Cause.** A run deletes its expired snapshots before its backup has finished, when the previous one is still the base. That one then stayed until the next run, and
so retained a second interval's changes. A run whose snapshot is refused deletes nothing.

**Fix.** The scheduler remembers the snapshots that it has kept only as a base, and deletes each within 2 s of its replacement. The same run then peaked at 74%.

The benchmark's last step also failed, because it restored beside snapshots that it no longer needed. It now deletes them first, and fails if the used space does not
return to three copies of the data.

**Test.** `JobTest.ExpiredBaseIsDeletedOnceALaterBackupReplacesIt`. The benchmark [now passes at full size](backup-cost.md#at-full-size-with-verified-restores).

**Limit.** After a change of leader during a run's backups, its former bases stayed until the next run, until [a later fix](bug-failover-keeps-replaced-base.md).
