# Goodput under overload

## Problem

With [the shared window](base-load.md), `overload` completed 141,000 IOPS, 71% of its peak, where release 0.2.1 has 182,000. With a node dead it
was 60%, and the quiet disks' write p99 was **46.7 s**. On 400 hosts, a disk of 270 IOPS on a host that lacked CPU time waited 13 to 24 s.

## The waits of seconds

A request that waited lowered its flow's base load. So one long backlog erased it, the flow fell to an equal share, which was below its rate, and the backlog
never ended. A delay that the gateway did not cause had the same effect: the window fell to 4.5 requests, which at 400 ms are 11 IOPS.

| Change | Reason |
| --- | --- |
| A waiting request no longer subtracts. The base load decays in 60 s while the flow waits or the gateway is congested, and follows in 3 s otherwise. | A backlog must not erase it, and a flow that causes congestion must gain little. |
| A flow takes turns only while it gets twice its base load. | Its backlog drains at least as fast as it grew. |
| The window's floor covers a latency of 0.5 s and 256 requests, instead of 64 requests. | The host without CPU time. |
| The floor has a margin of two standard deviations. | Twice a mean of 0.8 requests in flight permitted only one. |

With a time constant of 5 s, a volume that had run for 5 s drained only 56 requests a second in `BaseBacklogTest`. We did not add a flow's turns to its base load:
busy volumes would then send their small base loads unbatched, an estimated 40,000 IOPS in `overload`.

## Goodput against latency

The nodes are the limit. They spend 180 us of their thread on a request that shares no packet and no journal write, and about 55 us in a deep queue. So the quiet
disks' 20,000 IOPS alone take 27 to 30% of every node, and goodput needs a queue.

A temporary build switched variants within a run at full size on 32 idle cores, for 2.5 s each. Cells are IOPS, and the quiet disks' write p50 / p99 in ms, which was
0.6 / 2.0 when idle. **Both runs had 0.1 to 1.2 stolen cores**, and the first became a quarter faster at the rows marked with an asterisk. Compare only large differences.

| Variant | First run | Second run |
| --- | --- | --- |
| No limit, at depth 16 | | 210,000, 15.5 / 38.9 |
| Before | 119,000, 2.4 / 6.5 | 141,000, 2.2 / 5.7 |
| Batches of 16 instead of 8 | 111,000, 2.0 / 5.8 | |
| And 1.5 ms more delay | 144,000, 3.5 / 9.0 | 196,000, 3.8 / 9.1 |
| 3 ms | 170,000, 5.7 / 12.4 | 207,000, 6.3 / 15.4 |
| 3 ms, with batches of 8 | 158,000, 6.7 / 13.7 | |
| 3 ms, with batches of 32 | 145,000, 4.7 / 11.7 | 197,000, 5.2 / 13.2 |
| 5 ms | 176,000, 8.6 / 17.4 | 215,000, 7.0 / 17.5 |
| A fixed window of 3 MiB | 172,000, 6.7 / 14.0 | 200,000, 5.7 / 13.5 |
| That, deferred at the nodes | 162,000, 4.5 / 8.7 | 206,000, 4.3 / 8.7 |
| A fixed window of 6 MiB | | 218,000, 10.9 / 26.2 |
| That, deferred at the nodes | 165,000, 5.3 / 9.8 | 218,000, 5.8 / 10.6 |
| That, with batches of 8 | 153,000, 3.5 / 7.8 | |
| **1.5 ms, measured on the turns that are not deferred** | 199,000*, 4.3 / 8.9 | |
| 3 ms, measured so | 202,000*, 5.6 / 11.3 | 210,000, 5.4 / 10.6 |

At equal goodput, deferral at the nodes cuts the p99 by a third to over a half. A node dispatches one deferrable batch in each iteration, so its iterations stay short
however deep the queue is. One turn in eight is not deferrable and supplies the window's delay. That also bounds the queue where deferral does not help: at a
device, at the gateway, or at a node of release 0.2.1. The flag is a bit of the request id, which every release echoes. The design without deferral is the commit
"Let excess requests queue for long enough to share packets and journal writes".

| Not kept | Result |
| --- | --- |
| A batch of reads goes to one member | 207,000 against 212,000 without |
| No inline data in journal records above 64 KiB | 209,000 against 207,000 |
| A node dispatches a batch when it is idle, or after 300 us | 208,000, 4.8 / 10.4 against 218,000, 5.8 / 10.6 |
| Batches of 16 in any window | `OverloadTest`, whose nodes are slow, fell to 62% of its peak, because two or three batches leave nodes idle. A batch is now an eighth of the window, and 8 to 16 requests: 77%. |
| The 1.5 ms on top of the window's own queue | That queue is 0.8 ms here, but 2.3 ms on the slow devices of `BaseLoadTest`, whose p99 reached 10 ms. The delay is now the larger of the two, with 2.5 ms in all: 7.7 ms. |

## The first full run did not reproduce the prototype

One `overload` at full size, before the next change. The phases that give its peak of 155,000 IOPS had 0.6 to 1.7 stolen cores, so the percentages are too high.

| | IOPS | Quiet disks' write p50 / p99 / maximum, ms |
| --- | --- | --- |
| Idle | 20,000 | 0.6 / 2.3 / 7.7 |
| Overload | 134,000, 87% | 2.9 / 6.7 / 28 |
| A node dead | 125,000, 81% | 3.2 / 7.3 / 33 |

The waits of seconds were gone, but a shorter run without stolen time also had only 145,000 to 153,000 IOPS, of a peak of about 200,000. A count of the pieces showed that **half of the
excess took no turns**. A closed loop's requests collect in its slower flow, so its other flow never waits and counts as base load. It is then neither batched nor deferred, and its
delay closes the shared window. The state is bistable: it followed 8 s at shallow depths, but not 2 s. The rule that such a flow waits whenever its sibling takes turns covered
only requests above 128 KiB. It now covers all, which is safe because waiting no longer erases a base load.

On half the cluster, in a development build with 1 to 3 stolen cores, the flows that took turns rose from 45 to 90 of 90, and the measured delay fell from 4.7 to 2.4 ms, at 40,000
and 43,000 IOPS. **That run cannot show the goodput, and the change has no test.** [Performance](../docs/reference/performance.md) has any later full run.

## One busy volume

`hot` was limited by its window, since an excess flow kept only 4.5 reads queued over eight primaries. With eight times that, one run had a write p99 of 2.8 ms instead of 2.4 s. On three
nodes, factors of 8 and 3 failed `FairnessTest`, so the factor is the number of the gateway's primary nodes less two, from 1 to 8. It costs the other disks, as one run of 2 s
a variant shows. Two disks ran 8 KiB at depth 128 beside the storm's load, whose write p99 was 1.6 to 2.0 ms alone.

| Factor | Their IOPS | The others' write p99, ms |
| --- | --- | --- |
| 1 | 40,000 | 3.1 |
| 3 | 59,000 | 3.6 |
| **8** | 72,000 | 4.9 |
| 8, deferred at the nodes. Not kept, for lack of a second sample. | 67,000 | 3.7 |

A tolerated delay of 0.5 to 2.5 ms for flows without a backlog did not help `burst`: 20 to 280 ms, against 156 and 223. It raised the quiet p99 at depth 16 from 7.5 to 24 ms.

## Neighbors and logs are unchanged

Both **miss their targets**. These variants ran at full size, once or twice. The storm's load alone keeps the nodes 73% busy, at a write / read p99 of 1.65 / 1.1 ms.

| Share of the two neighbors | Writers: MB/s, nodes' utilization, the others' p99 | Readers: MB/s, the others' p99 |
| --- | --- | --- |
| **1** | 193, 79%, 2.7 / 1.8 | 325, 2.4 / 1.8 |
| 2 | 311, 82%, 3.2 / 2.1 | 601, 2.5 / 2.0 |
| 4 | 494, 89%, 4.5 / 2.8 | 878, 3.6 / 3.0 |
| 8 | 635, 94%, 6.2 / 2.9 | |

No share gives writers both 500 MB/s and 1.5 times. Twice the share looks nearly free for readers, and was not checked against `FairnessTest`.

| Traffic | Log p99 up to 256 KiB, ms | From submission |
| --- | --- | --- |
| Logs and checkpoints, without device stalls | 5.1 | 4.1 |
| With stalls | 6.4 | 4.7 |
| With stalls and scans; on a second VM | 6.5; 7.2, 7.1 | 5.0; 4.9, 5.0 |
| There, four times the log's share and a window of 1.3 MiB | 7.2, 7.4 | 5.0, 4.8 |
| That, with bursts of other large requests cut to 400 KiB. One sample, not kept. | 5.8 | 4.0 |

A log's own window is not its limit. Beside that traffic, even a write of 8 KiB has a p99 of 2.2 to 3.5 ms, and a log write waits for a read and for the slowest of up to six pieces.

## The target of twice the idle p99 is missed

Even the old window, at two thirds of the peak, had three times. A node sends and submits at the end of an iteration, and a write passes about five iterations of nodes and two of its
gateway. Sharing costs needs iterations of about 0.5 ms, so 90% of the peak means a median of 4 ms. Two thirds of a write's work is at the backups, which cannot defer it without
reordering a connection. Both targets together need a lower cost for a request that shares nothing, or a second thread in each node.
