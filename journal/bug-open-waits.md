# Two waits that remain open

## Who found it

The simulator (seed 500639 at `033c835`), and an independent tester (a model) of restarts.

## How it showed

- After a power loss, one voter stays silent. One survivor had skipped a write, and the other's copy is corrupt. The second installs the first's state, so all have that gap, and the whole group waits for the silent voter.
- Two nodes start once on old disk images, and then on their right disks. Both count as rolled back, so their groups need a salvage.

## Cause

A gap does not name its blocks, so any block can be the skipped write's. The simulator had waived that wait.
In the second case, the old image's start raises the manager's mark above the right disk's.

## Fix

None has been tried. The second needs the former mark to stay valid until a member of the rolled-back store
has passed its restart check, which changes a restart rule.

## Test

`SkippedWriteTest` and `WrongDiskTest` have the expected failures.

## Cost

None yet.
