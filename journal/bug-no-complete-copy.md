# A simulation ends without a complete copy of a group

## Who found it

The simulator (seed 756514 at `88e03bb`, the only failure of 100,000).

## How it showed

`health` was `unavailable`, because no complete copy of one group was reachable.

## Cause

Unknown.

## Fix

None has been tried.

## Test

None. `steadydisk_simulator --seed 756514` runs it.

## Cost

None yet.
