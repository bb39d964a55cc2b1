# Fairness between volumes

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
- The bound is per gateway, so many bulk flows that meet on one node add up.
- A node that is only a backup for the sensitive volumes reports no contention. That needs volumes
  of very few groups: reads and eight primaries for each volume reach most nodes.
- The limit of 64 small requests for a deep queue is tested in virtual time, but its gain was not
  measured.
