# The storm's first seconds

## Problem

The rebuild interval lasts about 7 s, so its p99 allows 70 ms of slow writes in all. A trace of every write
showed more than that in the first 0.5 s, before any fill had started. Three things overlapped there.

To separate them, a temporary build repeated each event in one cluster under `storm`'s load, with the variants
alternating: 20 pauses of a node for 560 ms, and 10 rounds of snapshots with deletions. A write counts as slow above
1.25 times the idle p99 of 1.34 ms. The figures are medians over the trials, on a Zen 5 VM, with spare members.

| Slow writes in each 100 ms after a pause, % | 0 | 100 | 200 | 300 | 400 |
| --- | --- | --- | --- | --- | --- |
| All replacements at once | 3.4 | 1.7 | 14.5 | 0.7 | 1.1 |
| **Spread until the node is down** | 4.2 | 2.3 | 3.1 | 2.6 | 2.6 |

The first two columns are takeovers, and groups that are left with the slow node and one other voter.

| Snapshots of 2,880 groups, and deletions | Duration, s | Write p50, ms | Slow writes, % |
| --- | --- | --- | --- |
| None | | 0.73 | 0.5 |
| 1,000 volumes a second | 0.8 | 0.78 to 0.83 | 2.4 to 5.1 |
| **Paced, with shared commits** | 2.4 | 0.73 to 0.76 | 0.5 to 2.4, median 0.85 |

In milliseconds of slow writes, takeovers cost 6, replacements fell from 17 to about 11, and snapshots from 26 to 14.
The last includes three spikes like those that the idle periods had too. Reclaiming the deleted versions took
under 5% of the threads for 0.4 s, and now runs [at idle priority](idle-priority.md).

## Replacements

The reconciler replaced 770 voters within 100 ms. Each costs about three commits, and the busiest thread reached
100%. They now start evenly between the node's being late and its being down. Groups with a slow voter go first.

A lower rate would be flatter still, and was not built. A group has no quorum if a second node stops before its
replacement, and that window has already grown from about 0.3 to 0.6 s.

The first version only delayed the marking of the groups. After a kill they are all unsettled, so the next sweep
replaced two thirds at once. The planner now asks the queue.

## Snapshots

The smallest rate of 1,000 tasks a second gave each of 12 nodes 20 times the commits of each of 400. Under
foreground load, a task is now charged for its groups, at 200 µs each, against 2% of the nodes' threads. That is 100
groups a second for each node. The price is time: the storm's snapshots take 2.4 s instead of 0.4. A cluster
without load, and one of 80 nodes or more with 8 groups a disk, keeps its rate.

A `SnapshotUpdate` lists all live epochs. So a queued deletion now starts together with the new snapshot of its
volume, and one commit serves both. The two changes were not timed apart. `bench snapshots`, with short phases and
no stolen time, then had a write p99 of 1.28 ms idle and 1.33 ms in the 10 s with these events. It met its four
targets with 1.00, 0.97, 0.97 and 1.05.

## Whole storms

One run each with short phases and no spare members, in this order on a new VM, with at most 0.05 stolen cores.

| | Idle write p99, ms | Rebuild interval / idle | MB/s per survivor |
| --- | --- | --- | --- |
| Both changes, and idle priority | 1.34 | **1.95** | 45 |
| None of the three | 1.44 | **1.35** | 39 |
| All but the spread replacements | 1.80 | 1.19 | **31** |

They decide nothing. The first had stalls before any of the changes acted: 40% of the writes were slow from 100 to
200 ms, and the first second's read p99 was 4.4 ms against 1.3 to 1.4. The guess is the VM's first touch of the
memory that holds entries for the silent node. In the third, the processor was about a fifth slower.

Later runs had full phases, spare members and less CPU time per request. None lost over 0.02 cores.

| | Write p99 in ms: idle / storm / rebuild interval | Ratios to idle | MB/s per survivor |
| --- | --- | --- | --- |
| Before, Zen 3, median of two | 1.34 / 1.70 / 2.23 | **1.27**, **1.67** | 38 |
| `08ac62f`, Zen 3 | 1.27 / 1.42 / 1.67 | 1.12, **1.32** | 37 |
| The same again | 1.55 / 1.49 / 1.59 | 0.97, 1.03 | 37 |
| With the [choice of sources](idle-priority.md#choosing-the-source), Zen 5 | 1.11 / 1.16 / 1.46 | 1.04, **1.31** | 59 |

In the last, stalls early in the idle phase flatter the ratios. Its final 8 s had 0.94 ms, which would make them 1.24
and 1.56. The p99 was 1.69 ms in the first second, 1.54 while snapshots and fills overlapped, and 1.10 with fills alone.

## A wrong guess

The commits of one poll of the tasks arrive together, every 25 ms, so they seemed to explain that overlap's p99.
Polling every 5 ms gained nothing in 14 alternating rounds: 0.5% of the writes were slow either way. It was not kept.
Those rounds had no fills.

## Open

- With 400 nodes, a commit shares no packet, and 96,000 of them in 7.5 s exceed the 10,000 writes a second of
  `fleet`. The leader needs about 45 µs for each group, with a flat profile (100 emulated hosts, no TLS, a busy
  machine). Only a snapshot without a commit in each idle group would change that. It was not designed.
- Snapshots cost little alone, and fills too, but not together. The cause was not found.
