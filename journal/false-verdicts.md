# Takeovers without a fault

## Problem

With the [first estimator](node-health.md), the idle phase of `storm` had 580 to 645 takeovers, against
54 to 165 at `b206e4c`. On 12 VMs `health` flickered to `degraded`. Two gray tests had been loosened.

We guessed that bulk writes and 20 ms device stalls caused handoffs. To find out, an uncommitted build
logged every sample, suspicion, handoff and transfer of one full-size storm. That run lost a core to the
hypervisor, and had 1,440 idle takeovers:

| Source | Share |
| --- | --- |
| Writes whose primary was suspect after a pause | About half |
| The balancer, which undoes such moves from 30 s after the start | About a third |
| Early takeovers of a suspect's idle groups | About a sixth |
| Handoffs from a slow node | 3 takeovers |

So the guess was mostly wrong. No stall caused a handoff. Writing the volumes caused about 420 takeover
requests, none of them a handoff, and the balancer's repair of those falls into the idle phase.
False verdicts were a second, rarer source: the final bulk reads made two healthy devices slow.

## Causes and changes

| Cause | Change | Evidence |
| --- | --- | --- |
| The timeout grows with the queueing in a commit, taken as its latency minus two round trips. Bulk writes lengthen the round trip too: commits of 2.5 to 5 ms and round trips near 1.3 ms showed almost none. | Subtract the recent minimum over all nodes. | Takeovers while writing the volumes, at scale 0.09 on a busy machine: 32, 42, 20 before and 29, 24, 19 after. That is within the noise, and no quiet run has this change alone. |
| No write waits for the busiest of three devices, so its queue stands. | A device that moves over 250 MB/s cannot become slow. Only the manager knows that rate, so gateways judge only a hung device. | A simulator test |
| An idle device repeats its last delay for a second. That probably explains 5 false verdicts in 7 clusters. | Such samples are ignored. | The same test failed without it. |
| A device's delay includes its event loop's. | Two iterations are discounted. | Two false verdicts on 6 cores. No test. |
| Queues move from node to node: six false verdicts of 0.5 to 1 s on 12 cores. | A gateway's period grows with its commit latency, and the manager confirms a constant delay for 2 s. | Not enough: 3 of 7 full-size clusters still had one, all three with stolen time. |
| A burst counted once for each sample in it. | Only a run's first sample counts, by its delay. | A unit test. The filter for erratic clusters is gone. |
| Early takeovers | [Removed](failover.md#early-takeovers-with-a-spare) | A sixth of the traced takeovers |
| Voters report a new term before its primary does, so the group had no primary for a round trip. | It is not degraded for 500 ms, unless a voter's node was just absent. | The simulator, with a round trip of 2 to 3 ms and short pauses, reproduced the flicker. |

At `08ac62f`, before the first and third changes, two quiet storms had 385 and 238 idle takeovers. In the
simulator, draining the slow node of a full-size placement takes 240 takeovers, and the balancer adds none.

A delay alone cannot tell a saturated device from a slow one: by Little's law each has a backlog that
explains it. We found no rule that calibrates itself, so the 250 MB/s are a constant.

## The loosened tests

Both had one cause: a small ping is prompt on a link that is narrow or drops large packets, so it
cleared every doubt, and reads returned to the node.

| Option | Assessment |
| --- | --- |
| Time the requests themselves | They differ in size, and end with the handoff. |
| Back off reads from a node that has refused or lost them | A second mechanism, which does nothing for writes. |
| Pad every ping | 300 gateways would send each node 200 Mbit/s. |
| Pad only the probes of a late or suspect node, and its references' | Built. A slow node gets one a second from each gateway. |

Both tests have their first bounds and load again. The latency bounds also held with 8 other seeds.
Other assertions failed in 4 of those. In three, the node kept a single copy after dropping large packets,
and the balancer gives such a node no primary. In one, a group was degraded at one poll under packet loss,
which we did not trace.

## `gray` at full size

`818f731` with TLS on 32 otherwise idle cores, one run each. The warm-up took 4 s and the idle phase 10 s.
Runs marked ‡ lost 0.14 to 0.34 cores to the hypervisor in a phase.

| Condition | Fault, s | Idle p99, ms | Worst 5 s, × idle | Named after, s | Degraded for, s | Idle takeovers |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms‡ | 16 | 1.64 | **2.09** | 2.9 | 0 | 0 |
| 10 ms | 16 | 1.77 | 0.80 | 3.3 | 0 | 0 |
| 40 ms | 16 | 1.47 | 0.94 | 2.9 | 0 | 0 |
| 2% loss‡ | 31 | 1.36 | **2.83** | 2.7 | 0 | 0 |
| No packet above 1,500 bytes | 66 | 1.40 | 1.15 | 4.1 | 9.5 | 38 |
| 100 Mbit/s‡ | 120 | 3.22 | **107** | 3.0 | 20 | 22 |
| A tenth of a core‡ | 120 | 1.32 | **416** | 6.5 | **127** | 11 |

The last two each had three windows of 186 to 548 ms, 35 to 40 s apart. The counts of late writes fit pauses
of the whole machine, but we have no trace that shows it.

The degraded time was a bug. The node missed heartbeats, so its voters were replaced and then reinstated.
That left a retired member in each group, and the rule that replaces a slow node's lagging copies skipped
such groups. With the fix, a run at scale 0.8 on 14 cores was degraded for 15 s. It also had a window of
363 ms, 14 times its idle p99, when the rebuild began on those overloaded cores.

## Costs and open faults

- A constant delay is named after about 3 s instead of 1 s. The gateways act as early as before at low load.
- Without a manager, a device that is slow but does not hang keeps its primaries.
- With 17 daemons and the load on 14 cores, healthy nodes still become slow in turn under bulk traffic.
- A node whose lack of CPU time has ended shows `packet_loss` for a few seconds.
- A handoff from a hung device stalled a group whose primary was securing writes through its spare. It
  now waits until the primary refuses writes.
