# A simulation ends without a complete copy of a group

## Who found it

The simulator (seed 756514 at `88e03bb`, the only failure of 100,000).

## How it showed

`health` was `unavailable`, because no complete copy of one group was reachable.

## Cause

One corrupt block, one lost disk and a lagging voter: an install turned a committed, suspended entry into a gap that no member could fill.

## Fix

[A member applies such entries before an install](bug-inherited-gap.md).

## Test

`SkippedWriteTest.OtherBlocksAreServedAfterTheSilentVoterIsLost`. The seed fails at `10ab197`, and passes at `01dbd58` with only that fix. Later commits draw other random values for it.

## Cost

That of the fix.
