# The write p99 of the storm, and the threads' idle time

## Problem

The rebuild interval's p99 was 1.24 to 1.49 times idle, at 26 to 34 MB/s for each survivor. The targets are 1.25 and 35. The storm's p99 was 0.88 times that of release 0.2.1, against 0.7.

## Method

One VM's speed drifted by 15% within minutes. So a temporary build switched each change at random every 200 ms, in all daemons of a full-size `storm` on a 32-core Zen 3 VM. The effects are a regression over
those intervals, in percent, with one figure for each run. One run resolves about 2% of the p99 without fills, 4% with them, and 0.6% of the busy time.

## Changes

| Change | Write p50 | p99 without fills | p99 with fills | Nodes' busy time | Kept |
| --- | --- | --- | --- | --- | --- |
| **Write inline data back after the ready requests** | -3.3, -3.0, -4.1, -2.4, -1.4, -1.0 | -6.5, -2.9, -5.4, -6.0, -2.3, -0.1 | +7.8, -8.4, -9.2, -6.8, -5.2, -7.0 | +1.0 to +1.8 | Yes |
| **Encode a record without zeroing it first or copying a lone write, with vectorized parity** | -3.0, -0.6, -0.6, -3.6, -1.7, -1.7 | -4.0, -3.0, -0.6, -6.6, -2.2, -2.6 | -2.5, -16, +2.1, -6.4, +1.4, -7.9 | -1.0 to -3.1 | Yes |
| Send before the iteration's journal writes | -0.2, -0.7 | -0.2, -1.1 | -3.4, +3.9 | 0 | No |
| Send after each completion, while at most six are ready | +0.9, +1.3 | +4.1, +3.3 | -3.3, +6.7 | +1.6 | No |
| Gateways always use their network threads | -4.2, -3.4 | -1.9, +1.0 | +4.7, +3.6 | +2.7 | No |
| Gateways always send replies on a thread | +3.1, +3.5 | +2.5, +0.6 | +3.6, +0.2 | +0.7 | No |
| Never suspend polling | -0.3, -0.2 | +1.0, -0.2 | +6.7, -5.8 | 0 | No |
| Fills ignore the device's rate | | | -0.2 | -0.1 | No |

Earlier attempts had dropped the first two as unmeasurable. With the nodes over 85% busy, a first version of the first gained nothing during fills, because no idle time was left.
It uses the scheduler's continuations, so a write-back waits for at most 5 ms, and not at all on a saturated thread.

The network threads take 42% off the gateway's busy time, and leave the p99 unchanged. So the tail is in the nodes, and the guess that the gateways' 75% own it was wrong.

## Snapshots and fills

The first three seconds after the failure have the highest p99, so the guess was that snapshot commits cost more than their estimate of 200 µs. These runs had phases of 10 and 13 s, and both
kept changes on for half of the time.

| Variant | Nodes busy, idle / rebuild, % | Write p99, idle / storm / rebuild, ms | Rebuild / idle | MB/s per survivor | Snapshots, s |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 64 / 80 | 1.39 / 1.73 / 1.84 | 1.32 | 36.4 | 2.4 |
| Snapshots at a third of the rate | 68 / 82 | 1.61 / 1.80 / 1.92 | 1.19 | 32.6 | 7.2 |
| The same | 62 / 80 | 1.39 / 1.72 / 1.87 | 1.35 | 36.8 | 7.2 |
| That, and 1.5 times the thread's rate for fills | 70 / 84 | 1.76 / 1.94 / 2.08 | 1.18 | 33.0 | 7.2 |
| No snapshots or deletions | 67 / 81 | 1.61 / 1.70 / 1.76 | 1.09 | 32.0 | |

The rebuild's p99 is 1.8 to 1.9 ms at either rate of snapshots, and the ratio follows the idle phase. So the pacing is unchanged.

## The limit

**The ratio and the rate are each met in some runs, and never together.** Fills take half of the threads' idle time, so the rebuild runs at 80 to 88% whatever the machine's speed. A fast period
raises the rate, lowers the idle p99, and so raises the ratio.

| Nodes busy in the idle phase, % | 62 to 64 | 67 to 72 | 74 to 76 |
| --- | --- | --- | --- |
| MB/s per survivor | 33 to 37 | 27 to 33 | 23 to 24, the floor |

The rate counts from the failure. No fill runs for the first 0.2 to 0.6 s, and the fills' own rate is about a tenth higher.

`aged` had a storm p99 of 2.18 ms: 1.41 times its own idle phase, and 1.31 to 1.43 times that of the two preceding fresh clusters. It rebuilds half as much data again, at 25 MB/s for the same cost, since more of it
is fragmented. So 16 of its 30 s are at 84% utilization. That run lacked both kept changes.

The profile of a node's iterations above 0.5 ms equals that of all iterations, so no callback causes them: they are bursts of ordinary requests. The kernel has 44% of the busy time, TLS 13%, copies 6%, and the product's own
code 31%, with no function above 2%. The two changes take about 7% off the p99, which would make it 0.82 times that of release 0.2.1. Reaching 0.7 needs fewer messages for each request, or profile-guided optimization. Neither was tried.
