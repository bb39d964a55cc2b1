# A damaged second backup of a snapshot hid the intact first one

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `verify` reported the newer of a snapshot's two backups as corrupt. A keep count counted the older one, and removed all others.
`list` then showed only the damaged one, and `restore` failed.

**Cause.** Only the keep count skipped damaged backups before it took each snapshot's newest.

**Fix.** Listings and restores skip a backup with a damage mark if its snapshot has another. A verification that finds damage also
reads the previous backup of that snapshot. It skips no marked one: the attempt that wrote the mark may have died before the manager
learned that its base is damaged.

**Test.** `AttemptTest.DamagedCopyOfASnapshotHidesNoIntactOne`.

**Cost.** One listing for each volume with two backups of a snapshot.

**Later.** Another independent tester (a model) found three readers that disagreed with this rule.

- A standby took the marked backup. It now selects as a restore does.
- `verify` read only the newest backup if that was marked but intact again, and passed while the restore read a damaged older one. It now reads both.
- Another cluster writes no mark, so each of its restores failed. A restore now continues with the previous backup in the same attempt.

`AttemptTest.VerificationAndStandbyReadTheCopyThatARestoreReads` and `test_other_cluster_restores_the_intact_copy_of_a_snapshot` show them. Every cluster
has [since](bug-damage-found-by-another-cluster.md) written marks.
