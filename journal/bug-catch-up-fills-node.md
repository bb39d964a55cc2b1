# A returning node filled up before its catch-up reached the trims

## Who found it

An independent tester (a model) of membership changes.

## How it showed

Three nodes were 74% full. While one was down, a guest trimmed its data and wrote as much at lower offsets. The node
returned, became full and stayed incomplete, and the volume got `ENOSPC` for good.

## Cause

A fill scans in block order, so it stored the new data while it still held the trimmed data. From `kCritical` on the
store refused every merge, so the scan never reached the tombstones. A later gap's trims were not scanned either.

## Fix

Within 1% of any resource's limit, or 4 MiB of the write limit, a fill first scans its gaps for tombstones alone, which pass `kCritical`. A merged
data version replaces at most one stale one, so the member then holds no more than a complete one. The node's other
fills wait meanwhile, unless they restore a second copy or that scan has failed. Each gap is scanned once in a run of the
node. A store whose metadata or memory is full takes only the tombstones that free some.

It also starts at 85% if the store has grown by that margin since the gap was found. Without that, a tester (a
model) saw snapshots refused above 90%, and writes once they had used the margin. A second copy is exempt,
since another tester showed that new data alone then doubled the time with one copy.

A first version always started at 85%. A tester showed that it doubled an ordinary catch-up of overwrites at 88%.
Starting only at `kCritical` would end the stall too, but guests would get `ENOSPC` until then. A query for tombstones
alone would need a new wire version, so the scan receives the data and discards it.

A later tester (a model) showed that a slow scan spent its time on new data in other extents, while new writes used up the margin
and got `ENOSPC`. It now skips the extents in which no trim can free space. A first version counted any data, so random writes
after the return left it nothing to skip. Only versions below the end of the gaps count now.

## Test

`CatchUpSpaceTest`, in which no write may be refused, and `TrimScanTest`.

## Cost

A catch-up that comes that near the limit transfers its remaining data twice. The first gap of a new member is exempt
below `kCritical`. A write can still be refused briefly if the node learns of the gap with the trims last.
