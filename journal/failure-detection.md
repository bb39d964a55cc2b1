# Failure detection under pauses and packet loss

## Problem

Release 0.4.0 had one penalty for all of a gateway's nodes. Each suspect that answered within 200 ms multiplied it, so it
diverged above one pause a second, and it also delayed the ping that repairs a lost packet. Pauses of 20 ms twice a second
gave 3,500 late writes per million, and 1% loss 14,000 to 19,000. A black-holed connection was replaced after 2 to 3 s.

On 400 hosts with a jittery network, takeovers ran at 250 to 650 a second, so a fixed cap on the penalty was no answer.

## What TCP leaves to us

These follow from Linux's recovery rules, and agree with the counters of the runs below: 9,511 SACK recoveries, 1,109 loss
probes and 97 timeouts in 10 s of 1% loss.

- A loss among a request's last three packets is repaired only by later data. A ping after 1 ms is that data.
- A ping cannot leave while the congestion window is full, as after a lost retransmission. The connection then stalls for 4
  to 200 ms. No ping helps, and only another connection does.

## Design

| Part | Rule | Reason |
| --- | --- | --- |
| Probe | After 1 ms, or as the load requires. No fault lengthens it. It is repeated at growing intervals. | The first ping can be lost too. |
| Standby | Dialed after six intervals, and kept for ten idle minutes. The connections swap if only the standby answers. | A handshake costs up to 2.4 ms on each side. Closing the loser would cost one for each pause and each stall. |
| Budget | 16 handshakes at once, and 40 a second, for each event loop. Repetitions get half. | A lost rack must not use up the others' share. |
| Timeout | The larger of the load's, and the round trip plus three times the excess of that node's fourth longest of 64 samples | A pause is one sample. Jitter is a tenth of them. |
| Nodes | Probe after 1.5 times the link's 90th percentile, or twice the node's median. A swap resends up to 32 messages. | Replies wait for a device, so a fixed delay would add a ping to each write of a slow one. |
| Two silent voters | The request stays with the primary for 20 ms. | No election can finish. |
| One dead voter, one impaired | Timeouts repeat the request at the healthy voter for 10 s. | Each takeover waits for the impaired voter three times. |
| Lag | A follower gets four times its probe's delay more, at most 2 s. So do the primary's own stalls. | A hung device answers probes promptly, and a starved host does not. |
| `TCP_RTO_MIN_US` | 50 ms | A lower value needs shorter delayed acknowledgements, which add packets on sparse links. Its gain was not measured. |

## Wrong guesses

`AdaptsToNetworkJitterAndRecoversItsDetectionTime` delays 5% of the packets by up to 30 ms, and permits 39 takeovers.

| Samples of the timeout | Takeovers |
| --- | --- |
| Probes that no silence has caused. The others kept postponing them. | 209 |
| On a schedule of their own, faster after a suspicion, and also if they return on the standby | 148 |
| Also those that a later probe has overtaken | 66 |
| The same, with a margin of 3 instead of 2 | 107 |
| Also the probe whose silence caused a suspicion | At most 15 |

The margin was never the problem: a node was the primary for only 10 ms at a time, and gave one sample.

Quick repairs also hid a node that alone loses 2% of its packets. It was never slow, and the reads' p99 was 1.8 times
idle. A probe that needed further pings now counts as 10 ms.

The first test of a starved copy passed without the longer timeout, because a gap also needs entries that were never sent.
With a write every 200 ms, it counts six gaps without the rule, and none with it.

## Real processes

All runs refused `TCP_RTO_MIN_US`, as Linux 6.1 does. Each is one run on 32 cores at full scale, which also had the longer
coverage of two stalled devices. The runs of 0.4.0 are from another machine of that kind, and were not alternated with these.

| Late writes per million | 0.4.0, BBR | BBR | Reno | Target |
| --- | --- | --- | --- | --- |
| `rough` | 6,700 to 16,800 | 5,490 | 5,634 | 10 |
| `rough --loss 1%` | 81,000 to 93,000 | Not run | 24,362, and 3,702 late reads | 100 |

**Both targets are missed.** The nodes' cores also run the receivers' soft interrupts, and are saturated: the median write
takes 2.5 to 3.3 ms, and the p99 8 to 12 ms. The most frequent cause in `rough` is `primary_stall`. That median also raises
the load's timeout to 10 to 16 ms by calculation, so a pause's takeover and a swap come too late. In `--loss 1%`, the
most frequent cause is `lost_connection`, which is such a swap. The longest write, 0.95 s, met a pause during the stall of two devices.

These are from a development build on ten cores of a busy machine:

| Case | Result |
| --- | --- |
| A node of five pauses for 20 ms twice a second, at 15,000 IOPS | 0 late writes of 150,000; the longest took 9.9 ms |
| 1% loss on 500 thin connections | 466 per million, and 28,936 in a phase with stalled gateways. The controls had 0 and 27,787. |
| `rough --loss 1%` at scale 0.1 with BBR, and 0.06 with Reno | 2,691 and 359 late writes per million |
| `failover` at scale 0.25, the median trial | Kill 8.4 ms, pause 4.5, hung device 4.2, after pauses 5.3 |
| `overload` at scale 0.05, two alternating pairs, with other changes since 0.4.0 | 52,300 and 54,600 IOPS, against 53,000 and 58,200 |
| Black holes for 10% of thin connections | The longest write took 394 ms. The controls had up to 155,000 late writes per million, so this resolves little. |

## The jittery fleet

`steadydisk_simulator --fleet N`, seed 1, 15 s for each phase. Degraded and unavailable groups are the highest counts in `status`.

| | 0.4.0, 100 nodes | Now | 0.4.0, 400 nodes | Now |
| --- | --- | --- | --- | --- |
| No fault: takeovers | 45 | 44 | 338 | 382 |
| Degraded groups | 10 | 1 | 13 | 2 |
| New gaps | 20 | 1 | 91 | 6 |
| Longest write, s | 0.9 | 1.8 | 2.8 | 1.3 |
| Lost rack: unavailable groups | 0 | 1 | 0 | 0 |
| Longest write and read, s | 0.9, 1.1 | 4.7, 6.1 | 2.9, 2.2 | 2.6, 4.2 |

Two earlier builds, of which each was run at one size or both, had no unavailable group, and no request above 2.4 s. The worse run of 100 nodes was not traced.

**The takeovers did not fall,** and the model does not reproduce the real fleet's. With one permanently starved host among
50, 0.4.0 had none after its warm-up. With changing hosts among 400, half are the manager's transfers, and most others leave a host that
really takes up to 500 ms for each iteration. The remaining gaps are mostly replacements of copies on a slow node.

`JitteryHostLossTest` passed once with this detector, but its issue remains. Each of twelve seeds had a write of 1.0 to 1.2 s: five within the
first two host losses, and the others only after 46 to 171, where the test stopped at 32. When the jitter starts again 3 s before each loss,
5 of 32 losses show it, so the test now does that. The start of the jitter alone also delayed a write by 1 s, in 3 of those 32 rounds.

### Starved hosts after the shards

With shards, `JitteryFleetTest` had 23 degraded groups and 28 installs without a fault. There were two causes.

1. A regression. A shard posts its heartbeat to the node's manager connection, and a post waited for the loop's next
   iteration, also on the same thread. Two wake-ups of up to 500 ms exceed `node_timeout`, so a starved node was down, and
   its copies were replaced. `UringEventLoop` now collects posts once more before it submits, and so does a simulated
   process with a wake delay. A shard on another thread still needs that thread's wake-up too.
2. An older weakness. A stream kept only its largest allowance, for 5 s, and discarded smaller samples. At the expiry, a
   follower that was still starved had none, and was lagging after 1 s. The allowance now decays over a further 5 s.

| 30 nodes, seeds 1 to 6, no fault | Nodes declared down, with the warm-up | Degraded groups | Installs |
| --- | --- | --- | --- |
| An earlier build, probably without shards; its commit was not recorded | 0 | 0, 1, 2, 0, 0, 1 | 0, 1, 3, 0, 0, 0 |
| With the shards | At least 1 to 6 for each seed | 23 in seed 1 | 28 in seed 1 |
| First fix, seeds 1 to 5 | 0 | 1, 1, 2, 0, 1 | 1, 0, 1, 0, 2 |
| Both fixes | 0 | 0, 1, 1, 0, 1, 0 | 0 |

So the test's zero does not hold for every seed: three of six still show one degraded group, without an install. Seed 3
showed one unavailable group after the rack's loss, with no failed request. Neither was traced.

## Not tried

- Derive the standby's interval from round trips alone, and cap the probe delay at 1.5 times the median commit. Only the
  takeover would then follow the load. This needs `overload` at full scale, which these changes have not had.
- A ratio of 2 instead of 8 for the load's timeout. Its one run lost 2.4 cores to the hypervisor, and says nothing.
- A fleet in which messages cost CPU time, so that queues move from host to host.
