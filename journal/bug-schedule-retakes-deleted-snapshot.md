# A schedule's retry took a deleted snapshot again

## Who found it

An independent tester (a model) of schedules.

## How it showed

A run had failed for one volume. A user deleted its snapshot of another, and within 30 s that name existed
again, with later data.

## Cause

The retry selected each volume that lacked the name.

## Fix

A volume's record names the newest deleted snapshot of each of up to eight schedules, and the retry skips it.
`newest_deleted_snapshot` alone would also have skipped a volume on which any later snapshot had been deleted.

## Test

`RetryDoesNotTakeADeletedSnapshotAgain`.

## Cost

About 50 bytes in the record of a scheduled volume.
