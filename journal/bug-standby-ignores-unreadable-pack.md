# A standby recorded no damage for a pack that stayed unreadable

**Found by** an independent tester (a model) of backups.

**How it showed.** One bit of a pack flipped on MinIO's disk, and MinIO ended each transfer early. The standby failed in every poll, but wrote no mark. The source's backups stayed increments,
and its keep count removed the last intact one.

**Cause.** A durable job marks a pack that is unreadable in its fourth attempt. Each poll of a standby is a new job with `failure_count` 0.

**Fix.** The worker's `PackFailureHistory` counts, for each standby, the consecutive polls that fail on the same pack while the repository's marker is readable afterwards. The pack's backups are marked
at the fourth, if it starts at least 60 s after the first. Any other result restarts the count. So do status 429, a slow transfer and status 503, except with MinIO's `SlowDownRead`.

**Rejected.**

- Passing the standby's own failure count to the job: it counts [every kind of failure](bug-false-damage-marks.md).
- A count in the manager: it needs new fields in both directions.

**Tests.** `StandbyPollTest`, and `test_standby_records_an_unreadable_pack`. As an expected failure, that test allowed 15 s for the mark, which is less than one poll's retries. It now uses the
usual timeout, and also expects no mark after the first failure, and that the standby imports the next backup.

**Cost and limits.** A poll that fails on a pack reads the marker once more. Each worker counts by itself, so several workers or a restart delay the mark. A server that fails one pack for
over a minute, while it serves manifests and the marker, causes a false mark and so a full backup. A server that reports bit rot as throttling causes no mark, until `verify` runs.
