# One prune with many names deposed every manager

**Found by** an independent tester (a model) of limits and overload.

**How it showed.** `backup prune` with 6,300 long names made each leader lose its leadership after 2 s.

**Cause.** Nothing bounded a job's record, and etcd refused its transaction.

**Fix.** Planning refuses a job above 256 KiB, and names the limit.

**Test.** `JobTest.OversizedJobIsRefused`.

**Cost and limits.** About 1,000 of the longest names fit for each volume. Requests of up to 1.5 MiB used to run.
