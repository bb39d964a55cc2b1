# A copied store dropped a write that its original had committed

## Who found it

A code review (by a model) of the [fix for copied stores](bug-copied-store.md). An independent tester (a model) had it as a lead.

## How it showed

After the copy was made, the original committed a write with voter B, which did not learn of the commit. B and C answered the copy,
and B then stopped. The copy and C elected a primary, and a read returned older data.

## Cause

A copy's vote floor covers the answers' last positions only while its node is flagged. The node cleared the flag as soon as every
member had a floor. The next probe then computed an ordinary floor, and a floor takes the lowest value. The unit test of that rule
never cleared the flag.

## Fix

The flag lasts until the log of each voter has durably reached its floor. A retired member does not count, since no primary
brings it there.

## Test

`CopiedStoreTest.CopyKeepsItsVoteFloorUntilItsLogReachesIt`, and `COPY_FLAG_LASTS_UNTIL_FLOOR` in `model/store_copy.pml`.

## Cost

In that history the group waits for B, or for `node confirm-move`.
