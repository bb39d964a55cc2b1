# Fairness between volumes

[One dispatcher](dispatcher.md) has since replaced the limits below.

## Problem

In `bench neighbor`, two disks that write 1 MiB requests flat out raised the other disks' p99 by
2.14 times for writes and 2.56 for reads. The target is 1.5. A bulk writer on an otherwise idle
cluster must not be capped.

The gateway already kept only 128 KiB of large writes in flight to each primary while it had small
writes. That left four gaps:

1. A piece of 128 KiB holds each of three devices for 140 us, and four threads for a copy.
2. A gateway without small writes of its own kept 1 MiB in flight, whoever else used the nodes.
3. Large reads were not limited, and small reads were not protected.
4. Requests took turns piece by piece, so all 16 of a deep queue ended together, and the client
   answered with 16 MiB at once.

## Options

| Option | Verdict |
| --- | --- |
| A fair queue in the node, before the device | Not built. A group's entries are ordered and the journal is shared, so a backup cannot let a small write overtake a large one that it has accepted. |
| Bulk I/O as a class of the background scheduler | Not built. Only the primary could wait, and the backups' devices would stay unpaced. |
| A second connection for bulk requests | Not built. It needs sequence numbers across connections, and leaves the device queue as it is. |
| Small pieces, few in flight, at the gateway | Chosen. It bounds every queue on the path at once. |

The node's part is one bit. A gateway already pings each node that it uses every 100 ms. The ping
now says whether the gateway has small requests, and the answer whether any gateway has. That costs
nothing per request, and the node need not guess from sizes which pieces are bulk.

## Results

On an idle 32-core machine, at full size but with phases of 10 s. One run each.

| Piece under contention | Write p99, idle / with, ms | Ratio | Read p99, ms | Ratio | Neighbors, MB/s |
| --- | --- | --- | --- | --- | --- |
| 128 KiB, taking turns (before; phases of 30 s) | | 2.14 | | 2.56 | |
| 64 KiB, in order | 1.28 / 1.87 | 1.46 | 0.72 / 1.34 | 1.86 | 806 |
| 32 KiB, in order | 1.36 / 1.96 | 1.44 | 0.78 / 1.21 | 1.55 | 335 |

## A limit that follows the round trip

One piece for each primary and commit is 50 MB/s on loopback, and was 4.4 MiB/s on a network with a
round trip of 2 ms. Bytes on the wire delay nobody, so the limit should bound only those that queue.

| Option | Verdict |
| --- | --- |
| A delay-based window alone | Not built. It fills a device until it has a standing queue, and the tail rises long before. |
| A fixed rate alone | Not built. A slower link would queue without bound. |
| One piece for each 0.5 ms of base latency, in a delay-based window (`830231e`) | On loopback the rate still followed the commit latency, and rose as commits became faster. |
| A fixed interval between pieces, in a delay-based window | Chosen. The window is the fetch window's, now `CongestionWindow`. |

`FairnessTest` has one bulk volume on three primaries, in virtual time. Rates are in MB/s, and count
whole requests of 1 MiB over 0.2 s.

| Round trip, ms | 0.5 | 2 | 6 |
| --- | --- | --- | --- |
| Writes: one piece in flight / now | 68 / 126 | 32 / 121 | under 10 / 110 |
| Reads: the same | 184 / 262 | 52 / 246 | under 10 / 231 |

In `BulkLimiterTest` one primary gets 43.6 MB/s at commit latencies from 0.4 to 20 ms, with no queue.
Links of 30 and 12 MB/s are 83 to 99% used. Their queue's p99 is 0.7 to 3.7 ms up to a latency of
4.5 ms, and 10 ms at 20 ms, mostly from the window's probing. Growing by a quarter in each round gave
12.8 ms where an eighth gave 5.4 ms.

The volume's limit of 32 pieces was a second bound, of 1 MiB for each commit. It now counts bytes.

## The gateway's thread

Counting the gateway's iterations by length showed 50 a second above 0.2 ms without neighbors, and
400 with them. One multishot receive copied up to 1 MiB of a request at once. A connection with a
large payload now gets one buffer of 32 KiB in each iteration.

A temporary build switched among variants every 0.3 s within one full-size run, on an idle 32-core
machine. Its idle phase had a p99 of 0.62 ms for reads and 1.14 ms for writes.

| Receive | Piece and interval | Read p90 / p99, ms | Write p99, ms | Neighbors, MB/s |
| --- | --- | --- | --- | --- |
| At once | 32 KiB for each commit | 0.48 / 1.06 | 1.65 | 98 |
| By buffer | The same | 0.45 / 0.76 | 1.23 | 98 |
| At once | 32 KiB, 1 ms | 0.45 / 0.77 | 1.26 | 64 |
| By buffer | 32 KiB, 1 ms | 0.44 / 0.71 | 1.17 | 68 |
| By buffer | 16 KiB, 0.5 ms | 0.44 / 0.73 | 1.22 | 50 |
| By buffer | 64 KiB, 2 ms | 0.44 / 1.05 | 1.54 | 68 |

Two slower variants had a read p99 above 2 ms, so something disturbed the run periodically, and the
first and last rows may share that. The rates are those of only two primaries, which is unexplained:
the placement was not recorded. On a shared machine, at 250 to 460 MB/s, receiving by buffer lowered
the read p90 by 6, 8 and 15%. It cost 11% of an uncontended flow of 1 MiB writes (1,233 and
1,093 MB/s), and nothing at 32 MiB, in one run each.

With that and an interval of 0.75 ms, `bcd13ac` **still missed** on the idle machine, with phases of
10 s: 1.85 for reads (0.56 to 1.04 ms) and 1.58 for writes (1.00 to 1.58 ms), at 412 MB/s. Each
neighbor reached five primaries at once. The read ratios of both runs lie near one line, of 0.2 for
each 100 MB/s, so the total rate matters and not the rate for each primary.

A fixed total for each gateway would let 100 IOPS hold all its bulk flows to 87 MB/s. So the interval
between any two of its pieces is 25 us for each 1,000 small requests a second, up to 375 us. The line
predicts about 1.4 for reads at the resulting 175 MB/s. That was not measured on an idle machine.
At `--scale 0.4` on a shared machine, one run gave 1.28 for reads (0.44 to 0.56 ms) and 1.27 for writes,
at 219 MB/s. A run without this limit had 342 MB/s and 0.73 ms, but its idle phase was disturbed.

## Queued unaligned writes

Sequential 4 KiB writes offset by 512 B each share a block with the next. Each waited for its
predecessor's commit, and then read its own last block: 31 MB/s against 177 aligned.

Releasing the lock at sequencing is unsafe, since a refused write's bytes would commit with its
successor. Instead, a write that is about to be sequenced takes the waiting writes that continue it
into its own entry. They are sequenced in the same call, so none can be cancelled out of it, and a
refusal fails them all. A waiting write reads its last block at once if no earlier write covers it.

On the idle machine, at depth 16, two runs gave 125 and 133 MB/s against 155 and 185 aligned. The rest
is probably the one read for each write. The simulator finds a prefetch of a locked block with its
first seed. It accepts a write that overtakes another, since they are concurrent, so a unit test checks
that order.

A random write of 512 B at depth 1 took 0.23 ms, where a read took 0.10 to 0.12 ms and a sequential
write, whose block is cached, 0.15 to 0.18 ms. So it is at the sum of its two round trips, and the
earlier 0.39 ms did not recur. Only merging on the nodes could remove the read, and a member with a
gap has no old block to merge.

## What failed

- **Smaller pieces alone.** The guess was that the device queue was the whole cause. At
  `--scale 0.25` on a shared machine, with one gateway and requests still taking turns, pieces of
  128, 64 and 32 KiB gave write ratios of 3.14, 3.02 and 2.38, and read ratios of 4.08, 4.26 and
  3.25. The median fell from 1.42 to 0.80 ms, but the tail stayed, which pointed to the bursts.
  Serving in order was not measured by itself on one machine.
- **Pacing every large request.** At 32 KiB per commit, a database's occasional write of 1 MiB would
  take 22 ms. So a volume's large requests count as bulk only beyond 20 MB/s in bursts of 2 MiB.
  Bulk requests are charged too, or a flat-out writer would send an unpaced burst 20 times a second.
- **Counting commits in the test.** A store of 512 MiB refuses 1 MiB of uncommitted writes, and each
  resent piece counted twice: 440 entries for 256 pieces. It looked like a false contention signal.

## Cost and open points

- A contended bulk flow gets less than half its former rate. Serving in order also raises its own
  tail: its p99 was 399 ms at a median of 58 ms.
- With few small requests on a gateway, only the limit for each primary protects them. Their ratio
  there was not measured.
- The bound is per gateway, so many bulk flows that meet on one node add up.
- A node that is only a backup for the sensitive volumes reports no contention. That needs volumes
  of very few groups: reads and eight primaries for each volume reach most nodes.
- The limit of 64 small requests for a deep queue is tested in virtual time, but its gain was not
  measured.

## Details in release 0.3.0

The manual has a summary of these.

### Neighbors

A gateway splits requests into pieces of up to 64 KiB. A piece *costs* its bytes plus 8 KiB. Each
volume has three *flows*, and each flow has a window that limits its cost in flight:

| Flow | Requests | Cost that it may keep queued |
| --- | --- | --- |
| Appends | Writes that extend an acknowledged write, as in a database's log, or return to its start. A volume tracks five logs. | 144 KiB |
| Writes | Other writes, trims and write-zeroes | 144 KiB |
| Reads | Reads and block status | 72 KiB |

So a log write waits for neither a checkpoint nor a scan. Backups read with a fixed window of 2 MiB,
and the nodes pace them.

**The window follows the measured delay.** It starts at 1 MiB, so a light flow rarely waits. A piece's
*queueing delay* is its latency minus the *base latency*, the lowest of the last one or two periods at
the same primary. A period is 1 s, and 1 s more for each 5 ms of base latency. A heavy flow settles at
this rate, within a few round trips for large requests and a few tenths of a second for small ones:

```
cost per second = queued cost / (queueing delay - tolerated delay)
```

- The *tolerated delay* is 1 s / (1,000 + latency-sensitive requests per second), which `status --json`
  shows as `tolerated_delay_us`. It is at least a quarter of the base latency. Requests are
  latency-sensitive if none of their volume has waited for a window in 100 ms. The rate is that of the
  busiest gateway that shares a node with this one.
- A gateway's heavy flows divide the queued cost among them, so thirty copies delay a database about
  as much as one. The divisor is at most a request's size over 8 KiB: small requests yield less.
  Logs divide theirs only with other logs. Large writes take at most two thirds.
- On a path longer than 0.25 ms, small requests keep proportionally more queued, up to eightfold. So do those
  of a flow with a base load, while fewer than eight flows wait.
- A flow keeps at least 4 MB/s or 72 KiB in flight, whichever is less, and at most 4 MiB in flight.
- Once in a period, a flow with a lasting backlog sends nine pieces without a queue, so that its own
  queue does not count as base latency.

**Base load comes first.** A flow's *base load* is the rate that it has sent without waiting in about the last 5 s, up to
5,000 requests a second. Its window allows twice that rate of 8 KiB requests at any delay. A flow of which over a third of the requests
wait has none, and is an *excess flow*. If more than eight of those have a backlog, they take turns in one window for the whole
gateway, which keeps 576 KiB queued. A turn sends up to 64 KiB to one group. Other flows need no turn.

**Within a flow,** the smallest waiting request goes first, for up to three quarters of the window. The
rest goes to the oldest read, or to the oldest write of each group in turn. A write does not overtake
an earlier one that it overlaps. A write of several pieces starts with its partial last block.

The gateway receives a large NBD payload in place. Above 128 KiB, io_uring's worker threads copy
payloads without TLS, and replies to a Unix socket. A daemon at its thread limit logs a warning, and does
the workers' copies and device operations on its event loop.

Limits:

- One thread serves all of a gateway's volumes, and a large write keeps its primary's thread busy for
  about 3 ms a MiB. Small requests that share those threads wait for a part of that.
- Heavy flows on different gateways add their queues at a node that they share.
- Pieces that wait for a stalled group can fill their flow's window. Other flows and volumes go on.
- After the network's latency rises for good, heavy flows are slower than necessary for up to three periods.
- A node reports only the gateways that talk to it, not the writes that reach it as a backup.

### Unaligned writes

A write that covers part of a 4 KiB block reads that block first, unless the gateway has recently
written part of it. Writes to one block commit in order. Queued writes that each start where the
previous one ends, inside a block, share one log entry of up to 128 KiB, and succeed or fail together.
