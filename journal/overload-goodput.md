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

## The target of twice the idle p99 is missed

Even the old window, at two thirds of the peak, had three times. A node sends and submits at the end of an iteration, and a write passes about five iterations of nodes and two of its
gateway. Sharing costs needs iterations of about 0.5 ms, so 90% of the peak means a median of 4 ms. Two thirds of a write's work is at the backups, which cannot defer it without
reordering a connection. Both targets together need a lower cost for a request that shares nothing, or a second thread in each node.
