# Revert

## Problem

A revert must cost what has changed since the snapshot, keep later snapshots, and resume after any
crash. The volume is detached, so there is no gateway to do the work.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| One entry that hides the versions between the snapshot and now | Instant, but every read, scan and retention test would have to know the hidden ranges. A read would no longer be one lookup, and a diff across the revert would miss blocks |
| The command line copies the blocks through a temporary attachment | It stops when the terminal closes, and all data crosses the network twice more |
| The manager sends steps to the primary | A paced step can outlast the commit timeout, and a new leader starts from the beginning |
| The manager's fence names the snapshot, and the primary appends ordinary writes | Chosen |

The primary lists the changed blocks from memory, reads their old versions from its own store, and
submits them to itself in ascending order, as a client would. So they pass the same space checks.
The end of the last such mutation is the group's revert cursor. It is replicated state that costs no
entry of its own, and the next primary continues from it. Any later fence cancels the revert, which
is how one revert replaces another.

A step waits until the previous one is applied. Its permit ends with the local append: a permit that
waited for the commit would be held for as long as a quorum is missing, and block the rebuild that
restores it.

The backups store these writes as foreground work, and only the primary's scheduler paces them.

A second revert to the same snapshot rewrites the same blocks, because the first gave them new
indexes. Comparing checksums would avoid that, but 32 bits are too few to skip a write.

## Results

On a shared machine, reverting 8 MiB of 8 KiB writes took 71 ms in a volume of 1 GiB and 122 ms in one
of 4 TiB, and reverting 1 GiB took 1.4 s. With back-to-back reverts of 256 MiB, 0.6 s each, the other
disks' write p99 was 3.8 ms against 1.8 ms idle in one run, and 1.7 ms against 2.4 and 1.1 ms in another.

The simulator catches `revert_skips_last_writes` by seed 7 and `attach_during_revert` by seed 2.
