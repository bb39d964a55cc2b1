# Prunes did not free a repository

**Found by** an independent tester (a model) who tried the failures that other systems' users report, and one of the
operator's tools.

**How it showed.** Without `s3:DeleteObjectVersion`, prunes succeeded and called the objects locked. A directory without
a free block could not be pruned. The packs of failed scheduled backups accumulated without a bound.

**Cause.** Every denied deletion counted as a lock. A prune's tombstone precedes its deletions. Only a successful backup
started a schedule's prune.

**Fix.** A denial is a lock only if its message or the object's retention says so. A directory has a reserve of 256 KiB,
which a prune deletes when it lacks space, and the next backup creates again. A failed attempt starts the prune too.

**Test.** `S3ClientTest.DistinguishesALockFromAMissingPermission`, `test_directory_without_a_free_block_can_be_pruned`
and `JobTest.FailedScheduledBackupIsFollowedByAPrune`.

**Cost and limits.** A bucket at a hard quota still needs that quota raised. Under Object Lock, the packs of failed
attempts stay until their lock ends.
