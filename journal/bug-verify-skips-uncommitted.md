# Verification skipped backups that only looked uncommitted

**Found by** two independent testers (models) of backups.

**How it showed.** After one 404 from a proxy, `verify` skipped a corrupt backup. After the loss of an older group
commit, it succeeded although no member could be restored.

**Cause.** An unclassified 4xx had the error code of an uncommitted backup, and every such backup was taken for a
running job.

**Fix.** The reader turns the store's `kFailedPrecondition` into `kUnavailable`, so the code has one meaning for all
callers. An uncommitted backup is damage if the catalog or a later increment shows that it had succeeded. Otherwise it
gets a warning, unless its snapshot has another backup.

**Test.** `FaultTest.ListingNeitherOmitsNorMisjudgesABackupAfterARefusedRequest`,
`AttemptTest.VerificationReportsALostGroupCommit` and
`RepositoryFaultTest.VerificationReportsALostCommitOfABackupInTheCatalog`.

**Cost and limits.** Without that evidence, a lost commit cannot be told from a running job's, so the exit status stays
0.

**Second finding.** A tester (a model) of this fix interrupted a group's backup, and pruned the successful retry by id.
`verify` then failed for the interrupted attempt, because a later increment had that snapshot as its base. An increment
is now evidence only if it references a pack of that job. So a member without changes, or one whose packs the increment
has compacted, gets only the warning once the catalog has forgotten it. Test:
`AttemptTest.IncrementOfARetryDoesNotMakeTheInterruptedAttemptDamage`.

**Backups of 0.3.0.** A group's job of 0.3.0 writes its members, then the commit, and nothing else. So a job that dies before its commit leaves the same objects as one
whose commit is lost. The catalog of 0.3.0 has only each volume's newest backup, which is already used. If the next backup is full, it has no trace of its predecessor either,
and no rule can fail for only one of the two histories. Failing for both is the bug of the second finding: one interrupted job would fail every `verify` until a prune passes it.
Another member's increment could show the loss for a member without changes, but a `verify` that includes that member already fails.

A warning with exit status 0 is the wrong one of the two errors, since a script then keeps relying on a backup that cannot be restored. So `verify` now fails for such a member, unless it is
[known to be newer](bug-unindexed-backups.md#refusal) than 0.3.0, the catalog has its failure, or its snapshot has another backup. It marks no damage, so no backup becomes full, and `backup prune --id` ends the
failure. The test is `AttemptTest.VerificationFailsForALostGroupCommitWithoutAnyRecord`.
