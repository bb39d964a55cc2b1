# A verification ended at the first unreadable pack

**Found by** an independent tester (a model) of the earlier fix for storage with checksums.

**How it showed.** On btrfs, packs of the oldest and the newest of three full backups gave `EIO`. `verify` recorded only the oldest, the
next backup was an increment of the newest, and `prune --keep 1` removed the intact one.

**Cause.** Each attempt ended at its first transient error, and began with the same backup.

**Fix.** Once an unreadable pack counts as damaged, the attempt records it and continues. It still ends with that error.

**Test.** `AttemptTest.VerificationContinuesAfterAnUnreadablePack`.

**Cost.** From the fourth attempt on, each one reads all other backups of its shard, and the marker once for each unreadable pack.
