# A schedule reported a run that it had not made, and deleted after a failed one

**Found by** independent testers (models) of the control plane, of operations and of backups.

**How it showed.** A volume had a snapshot of the run's name, from a command or from a manager whose clock was ahead. The
run skipped it and reported success. Separately, after `--keep` was lowered, failing runs deleted old snapshots.

**Cause.** A run recognized its earlier attempts by the snapshot's name alone. Retention relied on counting.

**Fix.** A run records its due time before its first snapshot, and the allocator's next id if that time has gone back. Only
the schedule's snapshots from that id on are its own. Any other one of that name fails the run, which still covers the other volumes. Retention
considers only volumes that have the run's own snapshot. Replacing the other snapshot was rejected: it deletes data.

The first version recorded the id for every run. A tester (a model) of this fix showed that it then disowned a run that a
manager of 0.2.0 had begun.

**Test.** `SnapshotCutTest`.

**Cost.** One catalog write for each run. After a clock that was ahead, runs fail visibly for as long as it had led.
