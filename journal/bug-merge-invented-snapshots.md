# A merge recorded snapshots that were never taken

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

A volume left its consistency group after the backup, and was snapshotted. After a restore with two late nodes,
its former peer listed a snapshot for each skipped epoch. Two million of them kept the merge from ending.

## Cause

The first merge rejoined the volumes and raised the peer's epoch, without a snapshot update. The next write cut
every epoch between, and the second merge took each for a snapshot.

## Fix

A merge that raises an epoch requests the update. It recovers a snapshot only if an update has given its cut a
size, or a gateway exports it. A node lists at most 1,024 epochs of a cut without a size.

## Test

`CatalogMergeTest.EpochsOfAPeerBecomeNoSnapshots`.

## Cost

A snapshot since the backup that no group has had an update for, and that no gateway exports, is not recovered.
A node of 0.2.0 still lists every epoch.
