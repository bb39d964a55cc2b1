# A copied tombstone hid locked backups

**Found by** an independent tester (a model) of backups.

**How it showed.** After another repository's tombstone was copied into a locked bucket, `list` was empty, `verify`
succeeded, and `restore --id` found nothing, although every object was present and locked.

**Cause.** Readers obeyed every tombstone, and any writer of the bucket can add one.

**Fix.** No prune removes a locked backup, so `restore --id` disregards the tombstones for a manifest whose lock has not
ended. `list` and `verify` warn of such a backup with its id, unless its snapshot has another.

**Rejected.** Making it visible to every job. A tombstone rightly hides the late manifest of an abandoned attempt, which
is locked too. A base or a keep count must not use that.

**Test.** `test_copied_tombstone_does_not_hide_a_locked_backup` and
`AttemptTest.IdRestoresABackupBehindATombstoneOnlyIfItIsLocked`.

**Cost and limits.** A listing reads each manifest that is removed but still stored. Once its lock ends, a prune deletes
the hidden backup. A standby does not see it.
