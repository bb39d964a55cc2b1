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

None. A snapshot that takes the last free count between the two requests still leaves the volume.
So does a failed import [under a leader of 0.1.0](bug-stale-import.md), which has no conditional deletion. No fix has been tried for
either, and `tests/known_issues/test_refused_import.py` shows both.
