# Trims: what they may cost

## The problem

A trim stored a tombstone for each of its blocks, whether or not they held data. Two ordinary guest
actions therefore stopped a cluster at `b206e4c`. Both were reproduced on three local nodes.

| Steps | `b206e4c` | Now |
| --- | --- | --- |
| Nodes of 512 MiB. Discard a never-written 500 GiB volume. | Full at 0 B used. 23 of the 500 requests fail, and so do another volume's writes. | 28 KiB of metadata, all of it for the 64 replicas |
| Snapshot it and discard it again. Then clone it and discard the clone. | The snapshot is refused: "0% full" | 30 KiB, then 55 KiB |
| Nodes of 1 GiB, 256 extents with 256 KiB each. Trim the free space and snapshot, each night. | Full on night 3 | 271 KiB on night 1, and 279 KiB on night 30. The growth is the snapshots' own records. |
| The same, but each night also writes one block in the free space of each extent | | 52 KiB a night, or 208 bytes for each trimmed block of data |

With four nodes, replacing one disk under the discarded 500 GiB volume was healthy again at the
first check, after 0.6 s.

## Who may drop a trim of holes

| Option | Verdict |
| --- | --- |
| Nobody: only store trims more compactly | Not enough. Each scattered trim still costs 25 bytes, and each night a record for each extent. |
| Each member, when it has no gap | Unsafe; not built. See below. |
| Each member, and a fill describes the source's holes | Not built. The source would have to invent tombstones at indexes inside the target's gap, and a read between that index and the real trim would return zeros too early. |
| **The primary, which logs an empty mutation** | Chosen. |

The second option was the first plan. Let a block have data `d`, then the trims `t0` and `t1`. Member A
is complete, so it keeps `t0` and drops `t1`. Member B had a gap between them, so it stores `t1`, which
replaces `t0`. Member C holds `d` and has skipped both. It fills `t0` from B and `t1` from A, receives
nothing from either, and serves `d`. Fills work only because all members keep the same versions.

The primary's log is the prefix of its entry in every member, so a trim that changes nothing there
changes nothing anywhere. It applies the test of a read (no gap above the version, no uncopied
base), and also looks for a write in its tail. The empty mutation already existed, so this needs no
new version. It alone gives the first three rows above.

It has two costs. `snapshot diff` no longer lists such a trim, which failed the simulator's change
checker in 10 of 200 seeds; the checker now demands a trim only where it must have replaced data.
And dropping every trim of holes would have kept `fstrim` from merging the tombstones that small
discards leave. So a trim that covers two runs of them is logged.

## Retained trims

A trim that covers any data is logged whole. Shrinking it to the data would cost less under
snapshots, but then no trim would merge older tombstones, and an empty extent could keep 1,024 runs.

| Structure | Bytes for a range | Snapshot read | Verdict |
| --- | --- | --- | --- |
| A tombstone for each block | Up to 17,000 | One search | Format version 1 |
| A list of ranges, an interval tree, or masks of 64 blocks | 16 to 256 | Grows with the snapshots | Not built |
| **Aligned segments of 2^n blocks** | Up to 306 | At most 10 more searches, whatever the snapshots | Chosen |

A segment stores the index by which all its blocks were replaced, so deciding whether a snapshot
needs it takes no pass over its blocks.

## Replay must release the same slots

Recovery derives the free slots from the replayed maps. If a replay keeps a version that the running
store had released, its slot has two owners and the store does not open. Segments broke that in
three ways.

| Cause | Found by | Fix |
| --- | --- | --- |
| A merge of format 1 releases replaced versions at once. Replayed in format 2, it left them to the reclaimer. | The store's model test, once it raised the version during a run: seeds 162 and 1061 | The merge records its format. |
| An extent's image takes several steps. A segment was written only with its last block, so a reclamation between two steps did not see it. | A new model test of one whole extent, in 4 of about 870 seeds | Each step repeats the segments that overlap it, and is at least as large as those. |
| In a half-loaded extent, a replay can make a single tombstone where the store made a segment. | Reasoning. It was the first guess for the row above, and the same seeds still failed. | The search for a replaced version passes over tombstones. |

The extent's model test then passed 8,000 seeds.

## Tombstones that replaced data

The first design kept such a tombstone until its volume was deleted, and argued that this matters only
at 900 times a node's capacity. A trial then filled nodes of 16 MiB by writing and trimming one block in
each of 20,400 extents. A file system that allocates round robin on a thin volume does the same, slowly.

| Option | Verdict |
| --- | --- |
| Drop tombstones below an index that all voters have reached | Not built. A rolled-back disk or a reinstated member refutes any such proof. It would have to discard all its blocks, acknowledged ones included. |
| Each member drops them, and a fill compares what the target holds | Not built. A catch-up would cost the size of the group, not of the gap. |
| A packed array of indexes | Not built. It saves a constant factor, from 17 bytes an extent to 10. |
| **The primary widens a trim over the empty extents around it, and equal extents share one object** | Chosen |

A wide trim is an ordinary entry, so all members keep the same versions, and fills did not change: a
scan returns one tombstone for each extent of a run, and the target joins them again. Sharing is only a
representation, so a replay cannot release other slots than the running store did. Without snapshots, a
group has at most one run more than it has extents with data.

| Steps | Before | Now |
| --- | --- | --- |
| Three local nodes. Write one block in 1,999 extents of a 64 GiB volume, then trim each. | 54,017 bytes of metadata | Under 8 KiB, also after a restart |
| One group. Each night, write 10 new extents, trim the previous 10 and the free space, and keep 7 snapshots and the first. | 9.3 KB on night 30, and 26.8 KB on night 100 | 9.9 KB on night 30, and 10.1 KB on night 100 |

Three rules bound what widening costs:

- **Retained data ends the range.** Otherwise each trim of a snapshotted volume would visit every extent
  trimmed before it. Those extents are merged by a later trim, also one of holes.
- **A run gets at most four whole trims.** Each snapshot can retain one, and a write into a run copies the
  list twice. With 1,000 snapshots, a 4 KiB write would cost 16 KB of metadata. The first idea, to skip runs
  with any retained trim, would never merge again under one permanent snapshot.
- **A wide trim visits at most eight runs for each that it merges.**

It has one visible cost. A wide trim would have marked up to 8 GiB as changed, so the change scan now omits a
block that is a hole at both ends. That needs the version at the base, so a member with any earlier gap no
longer answers. A block that is written and trimmed between two snapshots is no longer listed.

A clone cannot know that a block was a hole until it has copied it, so its answer can shrink. That failed the
simulator's comparison of repeated answers in 3 of 1,500 seeds with `free_space_trims`. Both answers are right, so
the checker now allows exactly that difference. A stable answer would need the index of `BaseCopyEnd` in the group's state.

## A store without metadata space

Trims were refused from 88% on, although a trim adds metadata only if a snapshot retains what it replaces.
Three places refused them: the primary, the store at 100%, and the backup. The backup was the easiest to miss.
It skipped the trim to keep its reserve, and an exhausted store refuses fills, so the one node that needed the
space never got it.

## What remains

A primary with a gap or an uncopied base stores a tombstone for a trim of holes, until a later trim merges it.

A store that `b206e4c` filled with the 500 GiB discard is still full after the upgrade, at 4.9 MB of
metadata. `upgrade finalize` brings it to 2.6 MB, 61% of the limit, through the
[record for thin extents](memory-account.md#representation).

## Details in release 0.3.0

The manual has a summary of these.

### Trims of holes

The primary logs a trim as an empty mutation if its blocks are holes already. It must know that: no
gap lies above their versions, none awaits a clone's copy, and no unapplied write overlaps them. Such
a trim uses no space and is never refused. A trim that would merge the tombstones of earlier ones is
logged as it is, and so are those of a revert.

### Wide trims

A tombstone tells a member that has missed the trim to drop its data, so it is never deleted. Instead,
when a trim leaves its extent without data, the primary extends it over the surrounding extents that
have none either, if that merges their tombstones. All of them then share one. Metadata therefore
follows the stored data, not the blocks that were ever written.

Data that a snapshot holds, an unapplied write, and the fifth extent whose partial tombstones a snapshot holds end
the range. A primary with a gap or an unapplied snapshot, or of a clone that still copies, widens no trim.
