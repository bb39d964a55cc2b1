# Simulator

## Problem

The promises must hold under faults that interleave within microseconds. A test on real processes
reaches few such interleavings and cannot replay one.

## Decisions

**Bursts, not steady load.** The manager's timeouts are seconds long, and steady load for that long
would cost too much CPU time for 100,000 seeds. Requests come in bursts, and a burst starts just
before each fault and each administrative request. The first version cost 0.05 CPU-seconds and about
400 requests a seed.

**Ordered streams.** The product uses TCP, so a partition holds bytes back and loses none. Loss
comes from resets and crashes, and duplicates are whole frames that are delivered again.

**No search for a linearization.** Each written sector names its write, so the order check is the
pairwise test of Gibbons and Korach. Only zeros are ambiguous. They are accepted if any zeroing write
explains them, which can miss a violation but cannot invent one.

**Durability is observed at the disk.** By the time of a late acknowledgement a slot may have been
reused. So the check asks whether each block has ever been durable on two hosts, not whether it
still is.

**One damaged node in each round.** A round ends only after the replicas are equal again, which
keeps the damage within the promises without a model of who holds which copy.

## Does it catch bugs?

Each row is a one-line change to the product.

| Seeded bug | Failing seeds | Caught by |
| --- | --- | --- |
| Commit on the primary's copy alone | 293 of 300 | Durability |
| Volatile device writes | 300 of 300 | Durability |
| Reads ignore the watermark | 227 of 300 | Linearizability |
| No restart check | 9 of 300 | Replica comparison |
| No epoch stamp on writes | 1 of 300, then 5 of 500 | Snapshot |
| No fence check on reads | 0 of 300, then 1 of 500 | Fencing |

The last two rows showed weaknesses. The check had accepted a fenced read whose data happened to be
current, and now rejects any. Bursts had often ended before a snapshot reached the groups, and are
now longer and start up to 5 ms after the request. Both bugs are still rare: a fenced gateway
usually learns of its fence from its first write.

[seeded-bugs.md](seeded-bugs.md) has the later, repeatable measurement.

## Last full run

Seeds 1 to 100,000 pass at commit c5006b7, with 67 million requests.
