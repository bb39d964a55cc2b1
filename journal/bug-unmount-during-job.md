# Backups and verifications succeeded after their repository was unmounted

**Found by** two independent testers (models) of backups.

**How it showed.** A backup wrote its objects to the bare mount point, and succeeded. A verification skipped the backups
that it no longer found, and succeeded.

**Cause.** The marker was checked only at the start, and the path was resolved for each object. Verification took every
`kNotFound` for a concurrent prune.

**Fix.** The store compares its root's device and inode before and after each operation, and these jobs read the marker
again at their end. Verification and listings skip a backup only if a tombstone covers it. Verification also gets the
numbers that a prune expects, so it notices a lost older manifest.

**Rejected.** An open descriptor of the root: a plain `umount` would fail while a job runs.

**Test.** `DirectoryStoreTest.NeitherReadsNorWritesAReplacedRoot`, `OperationFailsIfTheRootDisappearsDuringIt`,
`RepositoryFaultTest.*FailsIfTheMarkerDisappearsDuringTheJob`,
`AttemptTest.VerificationSkipsNoBackupThatItsListingsOmit` and `VerificationReportsALostOlderManifest`.

**Cost and limits.** One more request for each backup and verification, and one more `stat` for each operation on a
directory.
