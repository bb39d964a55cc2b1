# A catalog restore ended a repository's object lock

**Found by** an independent tester (a model) of the catalog restore. Backups after the restore had no lock, and could be deleted.

**Cause.** Only the catalog had `lock_seconds`.

**Fix.** `repository add` writes it to the object `steadydisk-lock-CLUSTER`. From a merge until the next `repository add`, each backup reads that
object, and fails if the catalog's value is lower. The error names the command.

Adopting the stored value was rejected: a lock cannot be shortened, and any writer of the bucket can change that object. Checking without a
merge would fail the backups that run during a `repository add`.

**Test.** `test_catalog_restore_keeps_the_lock_of_a_repository`.

**Cost and limits.** One more read for each backup after a restore. Release 0.3.0 neither writes nor checks the object.
