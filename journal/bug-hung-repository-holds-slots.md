# One hung repository stopped the jobs of all others

**Found by** an independent tester (a model) of backups.

**How it showed.** The server of a mounted repository stopped. Eight backups then held the worker's slots for good, a restore from a healthy
repository never started, and `status` showed no failing job. After `backup cancel`, the worker offered no slot at all.

**Cause.** A heartbeat renewed an attempt whatever its progress, and a thread in a hung system call cannot be cancelled.

A second tester (a model) showed the same with a worker that reaches the manager but no node.

**Fix.** The worker times an attempt's last progress: a finished call to the repository, or a record of the transfer. From 5 s without one, the thread takes a slot only from jobs of that repository, also after a
cancellation. From 30 s the job counts as failing. At 10 minutes for each attempt so far, the manager ends the attempt, and prefers another worker. The repository's
protocol already fences an attempt that resumes.

**Rejected.** A fixed share of the slots for each repository would slow the usual cluster with one busy repository. `done_fraction` is no
measure of progress, since a compaction does not change it.

**Test.** `JobTest.BlockedAttemptsTakeOnlyTheSlotsOfTheirRepository` and `test_hung_repository_does_not_block_another`.

**Cost.** A worker can hold the threads and buffers of `jobs` attempts for each repository that is hung or very slow.

**Regression**, found by a tester (a model) of this fix: one blocked job made the dispatcher delay its repository's whole queue by 10 s. That delay now
needs every slot to be blocked (`JobTest.OneBlockedAttemptLeavesTheOtherSlotBusy`).
