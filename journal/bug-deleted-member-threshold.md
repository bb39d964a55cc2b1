# A node can ignore creations after a restore

## Who found it

A code review of restores.

## How it showed

Only in a unit test. After 65,536 deletions, the node refuses every id below the oldest that it has forgotten.

## Cause

`DeletedMembers` assumes that ids rise. After a restore, new ids can be below those of a lost leadership.

## Fix

None has been tried. The node could report that threshold when it registers, and the manager skip the ids
below it.

## Test

`DeletedMembersTest` has the expected failure.

## Cost

None yet.
