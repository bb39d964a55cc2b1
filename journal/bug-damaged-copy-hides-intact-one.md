# A damaged second backup of a snapshot hid the intact first one

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `verify` reported the newer of a snapshot's two backups as corrupt. A keep count counted the older one, and removed all others.
`list` then showed only the damaged one, and `restore` failed.

**Cause.** Only the keep count skipped damaged backups before it took each snapshot's newest.

**Fix.** Listings and restores skip a backup with a damage mark if its snapshot has another. A verification that finds damage also
reads the previous backup of that snapshot. It skips no marked one: the attempt that wrote the mark may have died before the manager
learned that its base is damaged.

**Test.** `AttemptTest.DamagedCopyOfASnapshotHidesNoIntactOne`.

**Cost.** One listing for each volume with two backups of a snapshot. A standby still takes the newest.
