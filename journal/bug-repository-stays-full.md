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

**Further findings**, by a tester (a model) of this fix:

- *Prunes with nothing to delete used up the reserve*, with two tombstones for each volume. Such a prune now succeeds
  when it lacks space, and leaves the reserve. The test of the full directory checks that.
- *Each failed attempt of a group's backup left its earlier members*, whose manifests kept their packs. A schedule's prune
  now removes its uncommitted members since the last prune, if the catalog has not recorded their success and a GET finds
  no commit. Older, locked and manual ones still expire with the keep count, or by name. Test:
  `AttemptTest.SchedulePrunesOnlyTheMembersOfItsFailedGroupBackups`.

**Later findings**, by an independent tester (a model) of the operator's tools:

- *A group's schedule never recovered in a bucket at its quota.* Its prune stopped at the first member, which was idle and so freed no pack. A prune now
  continues with the other members if one lacks space. Test: `AttemptTest.MemberThatFreesNoSpaceBlocksNoOtherMemberInAFullBucket`.
- *A directory's reserve was written again before a prune's next attempt could use it*, always by an idle member of the same group, and rarely by another job. From its second attempt on, a prune now
  repeats its removal as soon as it has deleted the reserve. Another job can still win that shorter race, which costs an attempt. Test:
  `AttemptTest.RetriedPruneUsesTheReserveThatAnIdleMemberWritesAgain`.
