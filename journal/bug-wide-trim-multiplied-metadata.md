# One trim multiplied the metadata until the stores failed

## Who found it

An independent tester (a model) of the core.

## How it showed

Each extent of five volumes had one partial tombstone. After a snapshot, each guest trimmed 32 MiB of holes.
Every store then exhausted its checkpoint log, and did not open again.

## Cause

The primary widened each trim over its whole group, to merge the tombstones. The snapshot retained each of
them as up to 18 segments, so a request that was admitted as small added 600 KB. The decision also used only
the applied snapshots, although the trim itself or an entry before it can take one.

## Fix

A wide trim covers at most four further extents whose partial tombstones a snapshot holds. No trim is widened
behind an unapplied snapshot.

Excluding such extents altogether would never merge the tombstones of a volume that always has a snapshot.

## Test

`PartialTombstoneTest` in `src/replication/redundant_trim_test.cc`.

## Cost

Under a snapshot, merging partial tombstones takes more trims.
