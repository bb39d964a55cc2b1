# A frequent schedule under `--lock` slowed down without a bound

**Found by** an independent tester (a model) of backups.

**How it showed.** Each run made more requests than the one before.

**Cause.** Locked backups accumulate, and each run's prune read all their manifests.

**Fix.** A schedule's prune first reads its oldest manifest, and ends unless that lock has been over for a sixteenth of the duration. So a full prune runs
16 times for each duration of the lock.

**Tests.** `AttemptTest.ScheduleUnderALockPrunesOnceItsOldestLockHasLongEnded`, and `test_locked_schedule_has_a_constant_request_count`.

**Cost.** Backups stay up to a sixteenth of the duration longer. Each run still lists the volume's objects, at 1,000 a request.
