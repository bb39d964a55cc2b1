# A takeover that the old primary refuses

## Problem

The longest write of [`rack`](latency-under-failures.md) took 62 ms, which is the gateway's commit timeout. So some member had held the request without an answer.

A gateway also asks for a takeover when the primary is only slow, or has stalled for a few milliseconds. That primary's log is often one entry ahead, so it refuses. The candidate ignored this refusal, because the third voter
usually grants its vote. If that voter had failed and was not yet replaced, the candidate waited for 100 or 400 ms.

## Fix

The old primary's refusal now releases the held requests after 1 ms, as any other refusal does. The exception is a refused vote after all voters have answered the pre-vote: the third is then alive, and may be waiting for its device.
A late answer still counts. No rule for votes or promises changed, and the model has no timeouts.

## Result

The simulator had not shown it, because its daemons never stall by themselves. A temporary test added a pause of 3 to 7 ms of a random node, about three times a second, to the outages of `OutageFixture`
at 10,000 writes a second. Each of 12 seeds had five phases: two node failures, two rack outages and one return.

| | Phases with a write above 60 ms | Writes above 20 ms | Above 10 ms | Longest, ms |
| --- | --- | --- | --- | --- |
| Before | 9 | 50 | 111 | 67 |
| After | 0 | 5 | 61 | 20 |

The rest are almost all in the second rack's outage, and last at most as long as a device's stall. They were not traced. `RefusedTakeoverTest` has both phases of the election.
