# A gap and a corrupt copy make a whole group wait

## Who found it

The simulator (seed 500639 at `033c835`), once it no longer waived this wait.

## How it showed

After a power loss, one voter stayed silent. Every read of the group was rejected until it returned.

## Cause

One survivor had skipped a write, and the other's copy was corrupt. The second installed the first's state, so
all members had that gap. A gap does not name its blocks, so any block could be the skipped write's.

## Fix

None has been tried. The holder of the corrupt copy knows the blocks, and could turn the gap into a doubt.

## Test

`SkippedWriteTest` has the expected failure.

## Cost

None yet.
