# No standby accepted the backup of a recovered snapshot

**Found by** an independent tester (a model) of backups.

**How it showed.** A group's snapshot was newer than the restored catalog. Its backup succeeded, a keep count removed the earlier one as a duplicate, and `standby create` failed.

**Cause.** The merge recovered a snapshot's identity, but not that of its cut.

**Fix.** Assignments and volume descriptions carry the cut's identity too, and the merge stores it.

**Tests.** `RestoreEvidenceTest.SnapshotKeepsItsCutIdentityThroughTwoRestores`.

**Cost.** 34 bytes for each snapshot in those messages.
