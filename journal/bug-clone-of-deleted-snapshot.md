# A clone of a deleted snapshot counted as finished

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

A restore listed a deleted snapshot while its nodes were down. Its clone timed out. Once they returned,
`volume wait` and `volume attach` succeeded, and reads hung.

## Cause

The merge cleared the origin of a known clone, assuming that the copy had ended before the deletion.

## Fix

The merge removes a clone whose origin is gone if it was never acknowledged or attached, and three members of a
group answer without the end of the copy. Two would not suffice, because both could be rolled back.

## Test

`CatalogMergeTest.UnusedCloneOfADeletedSnapshotIsRemoved`.

## Cost

None. If every group of the clone has a node that misses that merge, the clone stays listed, and its reads wait
until it is deleted.
