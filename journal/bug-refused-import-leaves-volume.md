# An import that a snapshot limit refused left an empty volume

## Who found it

An independent tester (a model) of backups.

## How it showed

The import exited with the quota's error, but its target existed, was all zeros and was charged to the tenant.

## Cause

The command creates the volume once the manager has answered that it is missing. The manager checked the
limits only for the second request.

## Fix

It checks them before that answer too. Deleting the volume after a refusal could race with another writer.

## Test

`ImportMeetsTheSnapshotLimitsBeforeItsVolumeIsCreated`.

## Cost

None. A snapshot that took the last free count between the two requests still left the volume, until
[the creation marked it](bug-restore-left-empty-volume.md). `tests/e2e/test_refused_import.py` shows that case.
