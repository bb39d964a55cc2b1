# Incremental backup

## Problem

A nightly backup of 12,000 disks cannot read them all. It needs the blocks that changed since the
last one, from any copy, after rebuilds and failovers, without slowing the databases. The restore
must refuse a stream that would leave a plausible but wrong disk.

Figures are from a 32-core VM that other builds shared, with the measurement on 18 of its cores and
the stores on tmpfs. They are indicative.

## Finding the changes

| Option | Verdict |
| --- | --- |
| A dirty bitmap in the gateway | Not built. It is lost with the gateway, and costs every write. |
| Comparing the two snapshots' checksums | Not built. It scans the whole volume, and 32 bits would decide whether data is backed up. |
| Comparing the log index of each block's version with the base's index | Chosen. It needs no new state and no write does more work. |

A block has changed if its version at the later snapshot is above the base's index. That reads only
the later snapshot, so a member needs no gap between the two indexes, and gaps below the base do not
matter. A trim of a block that was already a hole counts as a change, as in QEMU's bitmaps.
Omitting it would need the base's versions too.

An extent is skipped by its highest index. That index also rises with writes after the later
snapshot, so the cost follows the extents written since the base, not the answer. A summary for each
snapshot and extent would remove the difference, but a diff that scanned all 1,024 extents of 4 GiB
took only 30 ms more than an empty command.

One request names a whole range of a group, and the node stops after 4 scanned extents. The gateway
asks the 8 groups of a stripe at once and keeps the shortest answer's prefix, so at most 7 of 8
answers are repeated. One request for each extent, as for `base:allocation`, would be 262,144
requests for 1 TiB instead of 128.

[The last section](#timings-of-export-and-import) has the timings. A diff of 10 changes takes the same
time at 64 MiB and at 1 TiB, to within 10 ms. The 4 GiB export took 4.7 s in one run and 8.4 s in
another, and the cause of the difference was not found.

## Where an export runs

| Option | Verdict |
| --- | --- |
| Over NBD, through a gateway | Not built for export. It needs an attachment that a killed command leaves behind, and its replies share connections and an event loop with guests' writes. It remains for other tools, as the dirty bitmap. |
| The command registers as a temporary gateway | Not built. The manager would need to expire gateways, and to tell them from dead hypervisors. |
| The command gets a placement from the manager, and runs the gateway's classes itself | Chosen. Retries, hedging, checksums and fencing are the existing code. |

A background read waits in the node's scheduler, so the usual hedge after about 1 ms would have
tripled it exactly when the node is busy. It is hedged after 1.5 s at the earliest. A dead node is
still left at once, because suspicion does not depend on the hedge.

`steadydisk bench backup --scale 0.25` runs 15,000 IOPS on 12 `fiora` nodes, with the exporters on the
same 18 cores. Every run is listed. The idle figure shows how noisy the machine was.

| Variant | Export, MB/s | Write p99 idle, ms | With exports, ms | Ratio | Read p99 ratio |
| --- | --- | --- | --- | --- | --- |
| Foreground reads, 4 exporters | 1,074 | 1.04 | 5.78 | 5.6 | 9.3 |
| Background reads, 4 exporters | 1,094 | 1.71 | 3.69 | 2.2 | 3.03 |
| The same | 960 | 2.62 | 3.13 | 1.2 | 1.2 |
| The same | 1,047 | 1.59 | 3.71 | 2.3 | 3.4 |
| The same | 1,179 | 1.02 | 2.28 | 2.2 | 2.6 |
| The same, exporters in `SCHED_IDLE` | 834 | 2.11 | 4.00 | 1.9 | 2.6 |
| The same, exporters in `SCHED_IDLE` | 1,302 | 0.89 | 1.03 | 1.2 | 1.2 |
| Background reads, 1 exporter | 463 | 1.12 | 1.06 | 0.9 | 0.9 |

Background reads alone took the write ratio from 5.6 to about 2.2, at the same export rate. P5 held
in every background run, but the scenario's own target for reads, also 3, was missed in two.

The rest is probably competition for cores, which the nodes' scheduler does not see: the load
generator's send lag rose with the latency, and the quietest run with idle-priority exporters had a
ratio of 1.2 at the highest rate. The command does not lower its own priority. The evidence is one
run of two, and a starved export would lose its hold on the snapshot.

## Import

"Changes nothing" and "can be resumed" conflict for a pipe: damage shows only after earlier records
were applied.

| Option | Verdict |
| --- | --- |
| Require a file, and verify it first | Used for files. The extra pass took about 1.3 s of a 4.5 s import of 4 GiB. |
| Spool a pipe to a file | Not built. It needs local space for the whole stream. |
| Apply to a clone, and swap | Not built. A clone copies the whole volume. |
| Block the volume, and undo from the base snapshot | Used for pipes. It costs as much as the change. |

The first plan for "modified since the base" was an empty diff against the base. That refuses a
volume which was reverted to the base, since a revert is ordinary writes, and reverting is the very
advice that the error gives. So the changed blocks are compared by contents. The same walk, writing
instead of comparing, is the undo. A full stream is the case with an empty base.

Each attempt takes a new grant and fences the last. The final snapshot names that grant, and the
manager checks it again before the snapshot becomes ready. Otherwise an abort could undo blocks under
a pending snapshot that then carries the stream's identity.

## Protection from deletion

A command holds its snapshots in the catalog, with an expiry of 60 s, so a hold needs no timer and
survives a failover. A gateway lists open snapshots in its heartbeat. Both may be wrong without
harm, since a reader of a deleted snapshot gets an error.

Two mistakes:

- The reader check ran for each snapshot of a request separately, so a refused request deleted the
  others. Three of 300 simulator seeds then leaked a snapshot. One check now covers the request.
- A renewal in flight during a manager restart was resent after the release, and renewed the hold.
  The end-to-end test found it. The release now waits for the renewal.

## Checks

- The simulator's clients make about 3,000 change queries in 300 seeds. None of them met a member
  with a gap between the snapshots, so a scripted test pauses the two complete members of a
  rebuilding group. It fails if the gap check is removed.
- The stream parser ran 489,592 fuzzer inputs with ASan and UBSan, without a finding. Mutation cannot
  pass a chained hash, so the fuzzer also wraps arbitrary fields in valid frames.

## Timings of export and import

These are wall times of whole commands, whose start takes about 30 ms. The cluster had 6 idle nodes on
tmpfs, on 18 cores of a shared AMD EPYC VM. A change is one random 8 KiB write. `diff` and `usage`
are medians of three runs, and the others single runs.

| | 64 MiB, full | 4 GiB, full | 1 TiB, empty |
| --- | --- | --- | --- |
| Changes in the rows marked * | 100 | 50,000 | 100 |
| `diff --summary`, 10 changes | 34 ms | 41 ms | 44 ms |
| `diff --summary` * | 28 ms | 61 ms | 43 ms |
| `usage`, 3 snapshots * | 30 ms | 79 ms | 51 ms |
| `nbdinfo --map` of a bitmap * | 40 ms | 67 ms | 82 ms |
| Full `export` | 133 ms | 8.4 s | 44 ms |
| Incremental `export` * | 38 ms | 1.9 s | 45 ms |
| Full `import` | 136 ms | 4.2 s | 70 ms |
| Incremental `import` * | 47 ms | 0.7 s | 63 ms |

In `steadydisk bench export --scale 0.25` on the same cores, four exports read about 1.1 GB/s. Over
four runs, the disks' write p99 was 1.2 to 2.3 times its idle value, and their read p99 1.2 to 3.4
times. An export keeps up to one core busy, so run it on a host of its own, or under `chrt --idle 0`.
