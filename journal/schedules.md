# Snapshot schedules and space accounting

## Schedules

A nightly run covers 12,000 volumes and takes seconds, so a manager can fail in the middle of it.

| Option | Verdict |
| --- | --- |
| cron and a script | Not built. It is a single point of failure, and retention by name pattern can delete a manual snapshot. |
| A progress record for each volume | Not built. It adds 12,000 catalog writes to each run. |
| Name each snapshot after its due time, and record the run once it has succeeded | Chosen. A repeated run finds what exists, and does the rest. |

Retention selects by the schedule's name in the snapshot's record, and counts ready snapshots, not
age. By age, a week of failed runs would delete the last good snapshot.

A run is two ordinary administrative requests, so it has their pacing and their handling of
consistency groups. On a shared 32-core VM with 8 nodes, from the due time until the run is recorded:

| Volumes | Creating | Creating, then deleting as many |
| --- | --- | --- |
| 10 | 0.24 s | 0.22 s |
| 12,000 | 5.1 s | 9.8 s |

The first row is the scheduler's polling interval of 250 ms.

## Space

Operators ask two things: which volume holds the space, and which snapshot to delete.

| Option | Verdict |
| --- | --- |
| A counter for each snapshot, in heartbeats | Not built. 100,000 groups with 3 copies and 7 snapshots are 2.1 million counters. A deletion also moves versions between its neighbors' counters, which needs a scan anyway. |
| One more counter for each replica | Chosen for volumes. The store already had it, and a report grows by at most 6 bytes. |
| A query on request | Chosen for snapshots. |

A version is exclusive to a snapshot if it is above the previous snapshot's index and replaced by the
next one's. That is the [change query](backup.md) with one more lookup, so it has the same bounded
steps, and needs no state. Epochs that share a cut have no exclusive version.

`snapshot usage` of three snapshots took 30 ms for 64 MiB, which is the command's start, and 79 ms
for 4 GiB with 50,000 scattered writes. It makes two passes for each snapshot, so it grows with their
number. The end-to-end test checks that a deletion frees exactly the predicted bytes.
