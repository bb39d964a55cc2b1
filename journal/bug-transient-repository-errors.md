# Jobs failed at once after transient errors, or stayed on a broken worker

**Found by** two independent testers (models) of backups.

**How it showed.** A graceful restart of MinIO, one cut-off upload, or 3 s of errors from a mount failed a batch at its
first attempt. A worker without the mount got every attempt, beside a healthy one.

**Cause.** Those errors counted as permanent. The idlest worker got each job, and one that fails fast is always idle.

**Fix.** Status 499 and 307, `IncompleteBody`, `BadDigest` and the errors of an unreachable file server are retried. A
worker that cannot read the marker is avoided for that repository for a minute, and the job is retried if another worker
remains.

**Test.** `S3ClientTest.RetriesAfterARestartARedirectOrADamagedUpload` and
`JobTest.JobsLeaveAWorkerThatCannotAccessTheRepository`.

**Cost and limits.** A local disk's `EIO` now takes ten attempts to fail a job. A listing is not repeated on another
worker.
