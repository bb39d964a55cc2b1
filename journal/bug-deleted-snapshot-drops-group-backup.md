# A forced snapshot deletion dropped the scheduled backup of the whole group

**Found by** an independent tester (a model) of backups.

**How it showed.** The other members got no backup for that run, and nothing showed it.

**Cause.** The job failed in its preparation, and a schedule's job has no batch for the error.

**Fix.** A job for the remaining members replaces it, with a warning.

**Tests.** `JobTest.ScheduledGroupBackupContinuesWithoutADeletedSnapshot`.

**Cost.** None.
