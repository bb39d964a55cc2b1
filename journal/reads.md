# Hedged reads

## Problem

Devices stall for 20 ms about 0.5% of the time, and one node may add 5 ms to every operation. The
read p99 must show neither. A read must also never return stale data to a gateway that has been
fenced, or that has missed a membership change.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
| --- | --- |
| Read from the primary | Every stall of its device is visible, and it must still confirm that it leads. |
| Always read from two members | Doubles the device reads and the network bytes to save one hedge delay. |
| Data from one voter, a confirmation from another, and a hedge | One device read in the usual case. |

## Mechanism

- Members are ranked by suspicion, then by recent refusals, then by device delay, round trip and
  requests in flight. Every read reply and pong reports the device delay. A node that is avoided for
  its delay is pinged every 10 ms while reads consider it, so its recovery is seen.
- The hedge delay is 1.5 times a running estimate of the 90th percentile, and at least 0.3 ms. The
  estimate is one number that moves in small steps, so a stall barely raises it. Reads above 64 KiB
  have their own.
- A read proceeds in rounds, and a round names one committed membership. Only replies within a round
  count together, so a confirmation cannot be credited to another membership.
- The watermark is fixed when the read starts. With the latest one, a member that trails a stream of
  writes could be behind on every retry.
- A read that stays blocked for 5 ms commits a barrier, which elects a primary and returns the
  committed membership.
- `kCorruption` needs all three voters to report damage in every round for 3 s. Members repair each
  other, so different damaged blocks on each are temporary.

## Numbers

In `read_test.cc`, in virtual time with a 0.2 ms round trip: with any one member stalled for 20 ms or
paused, every read takes under 2 ms. Of 200 reads, at most 2 go to a member with a 5 ms device, and
at most 2 to an incomplete one.

## What went wrong

The first version skipped the barrier while writes were pending, because they force a takeover too.
But a write's reply carries no membership. If every voter that the gateway knew had been deleted,
continuous writes would have starved the reads. This was found by reading the code.
