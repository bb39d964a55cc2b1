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
