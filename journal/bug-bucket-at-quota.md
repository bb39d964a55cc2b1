# A bucket at its quota could not be pruned

**Found by** an independent tester (a model) of backups.

**How it showed.** Every prune failed.

**Cause.** A prune writes a tombstone before it deletes, and only a directory has a reserve.

**Fix.** If the tombstone is refused, the prune deletes the packs that only its selected backups need, and is retried. The manager has recorded that selection, and
uses none of it as a base. A manager of 0.3.0 records none, so its prunes still fail.

**Tests.** `AttemptTest.FullBucketLosesOnlyTheUnusedPacksBeforeItsTombstone`, and `test_bucket_at_its_quota_can_be_pruned`.

**Cost.** Until the retry succeeds, the selected backups are listed as unusable, and they stay so if the prune is cancelled.
