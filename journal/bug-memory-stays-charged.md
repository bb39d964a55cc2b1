# Memory stayed charged after snapshots were deleted

## Who found it

An independent tester (a model) of device faults.

## How it showed

Four volumes were overwritten at the same time up to the memory limit. Deleting the snapshots of three freed nothing, and a
restart raised the use.

## Cause

The objects of all replicas share the pool's spans. A deletion left holes in most spans and emptied none, and holes are
charged. A replay leaves such holes too, because it repeats deletions.

## Fix

A background pass moves each object of a partly used span into the span that its size class is filling. One pass leaves one
partly used span for each class, and needs no further memory.

Not charging the holes was rejected: they serve only their own size class, so the process could exceed its budget.

## Test

`MemoryCompactorTest` in `src/store`.

## Cost

A paced pass over the block maps whenever holes reach 1/256 of their budget, at most once a second.
