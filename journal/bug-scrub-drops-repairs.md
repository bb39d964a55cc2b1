# A scrub pass repaired only the first few thousand blocks

## Who found it

An independent tester (a model) of the block store.

## How it showed

128 MiB of one replica read as zeros. Two passes later most of it was still corrupt, with `health` ok.

## Cause

The repair queue holds 4,096 versions and drops the others. The scrub finds them much faster than they are repaired.

## Fix

The scrub pauses while that queue is half full. What a read finds beyond the bound is still dropped, and the scrub finds it again.

That alone repaired 400 to 1,100 blocks a second on a loaded machine, one for each round trip. So a step now fetches up to 32
adjacent blocks of one write, and falls back to single blocks if the source cannot supply them all.

## Test

`ScrubBacklogTest` in `src/sim/scenarios`.

## Cost

The node's other replicas are scrubbed later, by the duration of the repair.
