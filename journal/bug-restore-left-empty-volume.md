# A cancelled or retried restore left an empty, attachable volume

**Found by** an independent tester (a model) of backups.

**How it showed.** After `backup cancel`, or a worker's crash during the creation, the volume read as zeros. A repeated `restore --all` skipped it, and succeeded.

**Cause.** The volume was created by one request, and marked by the next. "Still being created" was a permanent error.

**Fix.** The creation carries the import, and marks the record and the groups, so a catalog restore keeps it too. An import waits for its volume's creation.
A refused import deletes the volume that it has created, which no other writer can have used. `abort-import` deletes a restore's volume. It keeps that of a
stream, as before, since no command skips that one.

Each attempt also resolved the snapshot's name again. `restore --all` now passes the identities of its listing, and a retry gets that of the unfinished import.

**Tests.** `VolumeOfARestoreIsUnattachableFromItsCreationAndBindsTheNextAttempt`, `ImportWaitsForTheCreationOfItsVolume`,
`VolumeThatAnImportHasCreatedSinceTheBackupIsNotAttachable`, `test_abort_of_a_cancelled_restore_deletes_its_volume`, and `tests/e2e/test_refused_import.py`.

**Cost and limits.** None. The fix needs an upgraded leader and worker.
