# One stuck read kept every slot from being freed

## Who found it

An independent tester (a model) of the block store.

## How it showed

One scrub read did not complete. Overwrites then filled the store, and guests got `ENOSPC` in an almost empty cluster.

## Cause

A released slot waited for all reads and write-backs that had started before, whichever slots they used.

## Fix

Each such operation pins its own slots, and only those wait.

## Test

`StuckOperationTest.ReadHoldsOnlyItsOwnSlots`.

## Cost

A hash table insertion and removal for each block that is read or written back. Its effect on speed was not measured.
