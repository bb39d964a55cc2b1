# Unreadable blocks beside the superblocks prevented a start

## Who found it

An independent tester (a model) of device faults.

## How it showed

Blocks 5 and 21 were unreadable. The node did not start, although both superblocks were intact.

## Cause

Each copy was read together with the 15 unused blocks after it, which only the test for a blank device needs.

## Fix

If that read fails, the superblock is read alone. Such a device never counts as blank.

## Test

`SuperblockAreaTest` in `src/store`.

## Cost

None.
