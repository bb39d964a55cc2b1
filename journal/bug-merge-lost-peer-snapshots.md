# A restore lost the snapshots of a volume that the backup had as being created

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

The backup overlapped a volume's creation in a consistency group, which was then snapshotted. That volume's
nodes started a few seconds late after the restore. Its peer had the snapshot, and it had none, with `health`
ok.

## Cause

The first merge skipped the volume, but gave it its peer's snapshot epoch. The second took every epoch up to
that as recorded or deleted.

## Fix

A merge that raises the epoch of an unfinished volume keeps the former one in `incomplete_merge`. The end of
the creation clears that.

## Test

`CatalogMergeTest.VolumeThatWasBeingCreatedKeepsTheSnapshotsOfItsConsistencyGroup`.

## Cost

The consistency group takes no snapshot until that volume's copies have answered or its creation has ended.
