# A failover kept a schedule's former base for another interval

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** The leader restarted between a run's snapshot and the end of its backup. The former base then stayed until the next run.

**Cause.** Only the leader's memory had the snapshots that a run had kept as a base.

**Fix.** A new leader finds the expired snapshots that are still a base, and deletes each once it is replaced and its volume's record is confirmed.

**Tests.** `JobTest.NewLeaderDeletesAnExpiredBaseOnceALaterBackupReplacesIt`.

**Cost.** One pass over the scheduled volumes at each election. A base that is replaced in the 2 s before a failover still stays until the next run.
