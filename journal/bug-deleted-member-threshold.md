# A node can ignore creations after a restore

## Who found it

A code review of restores.

## How it showed

Only in a unit test. After 65,536 deletions, the node refused every id below the highest that it had forgotten.

## Cause

`DeletedMembers` assumed that ids rise. After a restore, new ids can be below those of a lost leadership.

## Fix

The node evicts the oldest deletion instead of the lowest id, and keeps one threshold for each block
of 2^20 ids. Leaderships start at random ids, so they almost never share a block.
Reporting the threshold to the manager was rejected: ids that it issues before the node registers would still
be refused.

## Test

`DeletedMembersTest.DeletionsOfALostLeadershipBlockNoLowerNewId`.

## Cost

Up to 512 KiB for each node, and 16 bytes for each block with an evicted id.
