# Base load before excess

[Goodput under overload](overload-goodput.md) has since changed the base load and the shared window, and added a priority at the nodes.

## Problem

With the traffic of `overload`, the quiet disks' write p50 rose from 0.6 to 59 ms, and their p99 from 1.8 ms to **3.2 s**. There were two causes.

- [The dispatcher](dispatcher.md) let every volume keep 9 small writes and 4.5 reads queued. With 180 busy disks, that is a queue at every thread.
- That delay also throttled the quiet disks. The busiest sends 2,700 IOPS, over twice an equal share, so its backlog grew without bound.

The second rules out max-min fairness by rate: a database must keep more than a copy gets.

## Design

| Part | Rule | Reason |
| --- | --- | --- |
| Base load | A rate over 5 s, to which a request adds 1, or -2 if it waits. The window allows twice that rate. | A pause must not make a database an excess flow. The rate rises more slowly than the window falls, so a closed loop gets none. |
| Shared window | Above eight backlogged excess flows, they take turns in one window. | It bounds the sum in flight. Pauses of each flow bound only its mean. |
| Batches | A turn sends up to 64 KiB to one group. | The requests share packets and journal writes without a long queue. |
| Expiry | A piece leaves the shared window after four mean latencies. | A stalled group must not block other volumes. |
| Overload ratio | All shares shrink once the gateway keeps over 1.1 MiB queued. | Queues of depth 16 otherwise never wait: in `BaseLoadTest` the p99 was 50 ms, and then 6.5 ms. |

## Options

A temporary build switched variants within one run, for 3 s each, **once**. Latencies are the quiet disks' write p50 / p99 in ms. The first design kept a window for
each flow, and divided the shares of K flows among all. It ran at full size on 32 idle cores, where the highest rate was 219,000 IOPS.

| Variant | With batches | Without |
| --- | --- | --- |
| No division, as before | 195,000 IOPS, 36 / 2,911 | 182,000, 59 / 3,176 |
| K = 24 | 159,000, 5.8 / 14.3 | 150,000, 11.0 / 18.7 |
| K = 8 | 130,000, 2.6 / 3,402 | 135,000, 4.6 / 3,224 |
| K = 4 | 117,000, 1.35 / 5.4 | |
| K = 2 | 99,000, 1.1 / 3,723 | 92,000, 1.7 / 4.0 |

Each p99 of seconds is presumably the busiest quiet disk, which that build took for excess after the first second's queue. The floor for the base load came from that. Batches for
every flow cut one lone disk from 66,000 to 45,000 IOPS, so only turns have them.

A third of the cluster, on 12 cores of a busy machine, compared it with one window of a fixed size. Neither prototype is in the history.

| Each flow | Shared |
| --- | --- |
| K = 2: 75,000 IOPS, 1.8 / 5.5 | 512 KiB: 83,000, 1.3 / 3.5 |
| K = 8: 110,000, 3.5 / 9.0 | 1 MiB: 116,000, 1.8 / 4.5 |
| K = 24: 131,000, 10.6 / 31 | 2 MiB: 134,000, 3.2 / 7.6 |

The left column had 0.2 stolen cores, and the right one under 0.05.

**No point on either curve meets both targets.** The peak needs long queues, because only they fill packets, and a queue in a socket or a journal is FIFO. Even pieces of 64 KiB
moved only the bytes of 183,000 IOPS at a p50 of 2 ms. The chosen 576 KiB aims at a p99 under a database's timeout. Both targets need base requests that overtake at the
nodes: their own connections, and a journal that completes out of order. That was not built. The nodes are unchanged.

## Result

One `overload` at full size, with the dispatcher of `75030b51` on Zen 3, gave the quiet disks a write p50 / p99 of 0.62 / 2.30 ms when idle, 2.33 / 6.74 ms under overload, and 2.48 / 7.43 ms with
a node dead. That is **2.9 times idle, against a target of 2**. Its goodput was not recorded. `storm --load 2` saturated the nodes there, and had a p99 of 12 to 15 s with and without this change.
`database`, `neighbor`, `hot` and a pair of `storm` runs were not measured with the final design.

## Other changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A probe keeps up to 3/4 of a long path full | Link utilization over 400 ms, at a round trip of 6 ms | 0.70 | At least 0.98 |
| Large writes keep 2/3 of their share | Another gateway's mean in `FairnessTest`, ms, with a bound of 1.40 | 1.15-1.37 | 0.90-1.21 at 3/4, and 0.80-1.02 at 1/2 |
| A copy over an earlier copy is no log | `neighbor`'s writers | Matched the previous pass's writes as appends | Ordinary writes |
| Small requests queue up to 8 times more on a long path | Write p99 on 64 hosts with a base latency of 3 to 5 ms, in a prototype | 4.6 s | 111-153 ms |
| The same for a few flows with a base load | Write p50 of one disk at 100,000 IOPS, in a prototype without that condition | 55-1,168 ms | 0.8 ms in two of three runs |

A share of 1/2 left a link 83% used, and 3/4 missed a bound by 0.7%. With 2/3, one seed of seven fails in the flow's first second, probably until its base latency is right.
A probe without its margin on short paths let the base latency creep up. A path factor from the base latency fed back on itself, since an overload raises that. It now uses the
lowest latency that the gateway has ever seen.

## Logs and neighbors

These variants ran at full size with the first design, once, for 7 s or 3 s. None was kept.

| Traffic | Log p99 up to 256 KiB, ms | Median of a write above 700 KB |
| --- | --- | --- |
| Twelve logs, on an otherwise nearly idle cluster | 5.2 | 4.5 |
| With the storm's load | 5.1 | 3.9 |
| That, with a window of 1.5 MiB; with bulk data inline | 4.6; 4.9 | 4.1; 4.0 |
| With scans, and checkpoints every 3 s | 5.5 | 4.2 |
| That, with a quarter of their share, and under half of their rate | 4.2 | 3.7 |
| That, with a pause of bulk flows during each log write | 5.2 | 4.0 |

So a log hardly waits for other traffic, and **no schedule reaches 3 ms**. A write of 1 MiB takes 4 ms by itself: its transfer from the guest, the read of its last block, one thread's encryption,
and two device writes. By calculation, over 1% of the small writes arrive behind such a one.

Reading neighbors got 243, 530 and 834 MB/s with half, all and twice their share, at a write p99 of the others of 1.7, 1.6 and 2.1 ms (1.3 to 2.0 when idle). Inlining
200 MB/s of bulk data, so that small writes need not wait for two device writes, gained nothing: 274 MB/s and 3.9 ms, against 261 MB/s and 3.5 ms.

## A volume that starts under overload

`LateBaseLoadTest` passed once, but its issue remains. It counted the completions in 500 ms, and the late volume's rate varies that much:
twelve seeds gave 535 to 1,090 for both volumes, where it required 900. All twelve had a p99 of 1.4 to 2.2 s, so the run with 1,090
was draining a backlog. The test now also requires the p99 of the other base load tests, 10 ms.
