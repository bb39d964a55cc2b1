# One view of a node's health

## Problem

"Slow" had six definitions: the gateway's routine handoff, its handoff from a blocked primary, its
early takeover, its pings of an avoided device, the manager's mean device delay, and a fill's choice of
source. The manager saw only devices, so its balancer returned primaries to a node behind a slow link,
and the gateway then waited 10 s before it handed them off again. A delay of 2 ms was below every
threshold, although it adds 4 ms to each write of that node's groups.

We first built the link model and the `gray` scenario (`084b4df`), to measure that mechanism.
[Slow nodes](#slow-nodes) has the current rule. This entry describes its first
version, and [false-verdicts.md](false-verdicts.md) the revision that followed from its open faults.

## Options

Only the last of each group was built. The others were rejected by reasoning.

| Question | Option | Assessment |
| --- | --- | --- |
| What is compared | A mean or median delay | Blind to packet loss, which delays about one round trip in ten. |
| | A decayed 95th percentile | When a slowdown of the whole cluster ends, rarely sampled nodes keep their old tail and look slow. |
| | The share of samples that are late against other nodes at the same moment | Covers constant and intermittent faults, and holds no stale delay. |
| Against whom | The median of all nodes | Work for each node, and a gateway with one busy group has fresh samples of one. |
| | Five fixed others, sampled together with the node | Constant work. |
| Samples | The timing of every request | Large requests and the gateway's own queue look like a slow link. |
| | Pings, more often after a surprising one | The gateway already sent one every 100 ms. |
| Probes with data | From every gateway | 1,000 gateways would send a slow node about 160 MB/s. |
| | From five peers that the manager assigns | 160 kB/s each way for a node, at any cluster size. |
| Combining | A count of observers that find the node slow | Among 1,000 gateways a few always do. |
| | A majority of those that have measured it, for peers and gateways separately | Needs a bitmap of healthy nodes: 125 bytes at 1,000. |

## Numbers in the simulator

8 nodes, 2 gateways, 32 groups, 2,000 IOPS, one seed, and a `rebalance_delay` of 0.5 s, which makes
the old balancer return primaries sooner than it would by default. The figure is the worst write p99
of four windows of 5 s after the first second, as a multiple of idle.

| Condition | Before | The gateways' estimator alone, with no manager (two windows) | With the manager | Named within |
| --- | --- | --- | --- | --- |
| 2 ms | 7.3 | 1.05 | 1.05 | 2 s |
| 10 ms | 33 | 1.04 | 1.05 | 2 s |
| 40 ms | 23 | 1.06 | 1.05 | 2 s |
| 2% loss | 1.06 | 1.03 | 1.03 | 3 s, in 12 seeds at 1,000 IOPS |
| No packet above 1,500 bytes | 1.06, degraded throughout | 1.05 | 1.05 | 4 s |
| 100 Mbit/s | 5.9 | 1.05 | 1.05 | 2 s |
| A tenth of a core | 64 | 1.05 | 1.05 | 2 s |

Before, `status` named none of them.

### Each part's own gain

One part removed at a time, mostly at 1,000 IOPS, one seed each.

| Without | Result |
| --- | --- |
| The peers' probes | 100 Mbit/s: 5.4× instead of 1.06×. The packet size is never named. Every network verdict ends with the traffic. |
| Faster sampling after a surprising sample | 10 ms: the first second is 33× instead of 1.7×. 100 Mbit/s: the next 5 s are 5.1×. Packet loss flaps, with 18 handoffs instead of 5. |
| Faster probing after another observer's report | Packet loss is named after 4 s instead of 2 s, and its first window is 1.36× instead of 1.06×. |
| The comparison with other nodes | A uniform delay, or observers with bad links, make healthy nodes slow. |
| The quorum | One gateway's bad path makes a node slow for everyone. |
| The journal write of an idle slow node | A slow device counts as healthy once it has no load. |
| Replacing lagging copies on a slow node | On a link that carries half of its writes, 4 groups were still degraded after 30 s, instead of none after 25 s. |
| Any change to the manager, with the new gateway | 398 handoffs in each 100 s, against at most 2. |
| The balancer's check of the volume's own gateway | No difference in our test, probably because the balancer soon finds groups of the other gateway. Its gain is not shown. |

## Real processes

`gray` at full size with TLS on an idle 32-core machine, one run each. The fault lasted 11 to 36 s
instead of 2 minutes, after 8 s of idle. The build was `8874ef3` **with the change below, which was not
kept**. The delays of 10 and 40 ms were not run at this size.

| Condition | Fault, s | Idle p99, ms | Worst 5 s, × idle | Named after, s | Degraded for, s |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 11 | 1.45 | 0.89 | 0.8 | 0 |
| 2% loss | 16 | 1.31 | 1.07 | 2.6 | 0.1 |
| No packet above 1,500 bytes | 16 | 1.55 | 1.28 | 6.2 | 14 |
| 100 Mbit/s | 36 | 1.53 | 1.33 | 1.5 | 19 |
| A tenth of a core | 36 | 1.32 | 1.19 | 1.9 | 38 |

With a tenth of a core some group was degraded until the fault ended, so the limit of 60 s is not
shown. At scale 0.03 on a busy machine, `26b0f0e` named all seven causes: packet loss after 10.1 s, and
the others within 3.6 s. Those runs had stolen time, and their latencies say nothing.

### Takeovers without a fault

The idle phase of a full-size `storm` had 14 to 121 takeovers in [failover.md](failover.md), without TLS
and on another machine. With the estimator, `commit` and `database` had 1,250 to 1,810. The manager's
log shows healthy nodes marked slow a few seconds after `node-1`, probably while the volumes are first
written. Each then loses all its primaries, and the balancer returns them 30 s later. Gateways may
also hand groups off after bursts of requests.

We tried counting a late sample as an eighth if it is under 10 ms and at most four of the last eight
are late. One `storm` each:

| | Idle takeovers | Idle, storm and rebuild p99, ms | Verdicts on healthy nodes |
| --- | --- | --- | --- |
| `8874ef3`, with stolen time | 1,518 | 4.43, 2.33, 3.32 | 1 |
| With the change | 711 | 1.62, 1.69, 2.03 | 2 |

It was not kept, because the simulator's tests of a narrow link then failed in 2 of 12 seeds, and the
stolen time spoils the comparison. A node that is busy with bulk traffic still looks like one with a
bad link. Its own load should probably count in the verdict.

### Failover and saturation

`failover --scale 0.2` with TLS, alternating on 14 reserved cores of a busy machine. Each figure is
the median of four trials' longest writes, in ms.

| | Kill | Pause | Hung device | Worst trial |
| --- | --- | --- | --- | --- |
| Before, two runs | 4.7, 3.9 | 10.2, 4.9 | 4.8, 3.8 | 14.3, 13.6 |
| After | 5.4, 4.9 | 5.3, 4.9 | 2.2, 2.5 | 13.0, 11.6 |

Other changes lie between the rows. A killed node is detected by its closed connection in both, and
we did not find out whether that column's difference is noise.

We feared that a more sensitive rule would move primaries under saturation, as in
[slow-hosts.md](slow-hosts.md). With `fio` on 6 nodes for 8 s, one run each, and only the gateway's
part changed, it did not:

| | 8 KiB, depth 32: handoffs, takeovers, IOPS | 64 KiB, depth 64, `fiora` |
| --- | --- | --- |
| Before | 87, 215, 91,700 | 53, 172, 15,700 |
| After | 90, 177, 95,600 | 54, 185, 14,200 |

## What went wrong

- Devices first had the same rule as round trips. One that stalled for 20 ms in every 70 ms then lost
  its primaries, although no write waits for it. A device must now be late for 100 ms on end.
- Two gateways with little traffic kept a recovered node slow for over 30 s, because only samples end
  a verdict. After five minutes it would have lost its copies. An observer now abstains unless it has
  a late sample from the last 3 s.
- On 12 noisy VMs, with an idle write p99 of 11 to 13 ms, up to four nodes counted as slow with no
  injected fault. With 40 ms of delay the p99 was 24 ms and the p99.9 90 ms, and the gateways' logs
  show groups that stayed on that node. We infer that their other voters counted as slow too.
  `8874ef3` ranks slow voters by round trip, and drops a verdict of packet loss that many nodes share.
  That run also had a few degraded groups in a quarter of its polls with no fault, which is unexplained.
- A slow peer gets a ping before its probe, to tell bandwidth from delay. The ping absorbed the pause
  of a node without CPU time, and the probe then always found it running. The sample is now the longer
  of the two.
- We expected the gateways alone to handle a narrow link. Their pings show it only while traffic
  queues. At an eighth of the link's capacity, reads returned to the node in four of six seeds, at
  twice their p99, and in one of twelve seeds the writes stayed at 4× in the first window. At half of it,
  none of six did. Without a manager that limit remains, and that test's load was raised to half.
- The tests first bounded the read p99 at 1.5× idle too. With no packet above 1,500 bytes and no
  manager, that failed in 3 of 12 seeds: 655 µs against bounds of 638 to 651 µs. We believe that the
  lagging copies refuse reads, which costs a round trip. The cause is not fixed. `8874ef3` loosened the
  bound to idle plus 300 µs, about 1.7×.
- Under spikes of delay on every link, one primary moved. A peer probed its references at a fraction
  of the suspect's rate, so their late shares lagged. They now get the same rate. The test passes
  again, with one seed.

## Size

Lines without tests, at `b206e4c` and after. The client's count includes the dispatcher's changes.

| Code | Lines before | After | Named durations before | After |
| --- | --- | --- | --- | --- |
| `src/client` | 1,546 | 1,398 | 22 | 9 |
| The gateway's reads, hedging and early takeover | 687 | 698 | 12 | 11 |
| The failure detector and both balancers | 868 | 858 | 15 | 12 |
| `src/health` | 0 | 441 | 0 | 10 |
| The prober, reports and monitor | 0 | 686 | 0 | 6 |

The client is smaller, but the whole is larger: the probes, reports and causes are new.

| Mechanism | Before | After |
| --- | --- | --- |
| Definitions of slow | 6 | 1. A blocked handoff and an early takeover apply its test to a single sample. |
| Timers in the client and gateway | 2 | 1 |
| Backoffs in the client, dialer, manager link and balancer | 5 | 1. Replication still has its own. |
| Assertions in `src/client` | 0 | 9 |

## Not measured

The manager's cost at 1,000 hosts: the emulated hosts of `control-plane` send no reports. By
calculation, the probes add about 0.3 TCP segments to each request of `fleet`, whose nodes are nearly
idle. The loss model has no tail loss probe, so Linux would show fewer late round trips. The CPU
condition stops the process, whereas a quota would spare a node that has lost its load.

## Details in release 0.3.0

The manual has a summary of these.

### Slow nodes

Gateways, nodes and the manager apply one rule to what they measure. Each compares a node with five
others, so a cluster that is slow everywhere has no slow node.

- A sample is **late** if it is over three times the median of those nodes' latest samples, and over
  1 ms for a round trip or 3 ms for a device. For a gateway it must also exceed a third of its median commit.
- A node is **constantly late** once five samples in a row are late, over at least 100 ms. Three suffice
  if the last takes that long itself. Prompt samples for twice that period end it. The period is 500 ms
  for a device, and 200 median commits for a gateway, up to 700 ms.
- A node is **intermittently late** once its stalls about double its mean round trip, beyond three times
  what stalls add on the other nodes. Only the first of consecutive late samples counts, and it takes
  at least three stalls. Halving that amount ends it.
- Either makes a node **slow**, but a device only the first. Time alone clears nothing.

| Observer | Measures | How often |
| --- | --- | --- |
| Each gateway | The round trip to the nodes that it uses. The probe carries 8 KiB if the node is late or suspect. | Every 100 ms, every second for a slow node, and every 10 ms after a sample that contradicts its verdict |
| Five peers on other hosts, which the manager assigns | The round trip of 16 KiB, with or without client traffic | Each once a second, and every 20 ms after such a sample or another observer's report |
| The node | Its device and its event loop | In each heartbeat. An idle slow node writes to its journal once a second. |

A gateway acts on its own verdict, with or without a manager. It reads from other copies first, and
hands a group off at its next write if no voter is silent, at most one device hangs, and another is either not slow or has a
third of the round trip. It treats a device delay above 100 ms and three median commits in the same way.

The manager accepts a node's own device delay, unless the device moves over 250 MB/s or the event loop
explains the delay. For any other cause it needs at least two peers and a majority of those that have
measured the node, or the same of the gateways. A constant delay under 100 ms must keep that majority
for over 2 s. A report has one bit for each healthy node, so it takes under 150 bytes at 1,000 nodes.
The manager tells every gateway its verdicts, and shows them in `status` as `slow_cause` and in
`steadydisk_node_slow_cause`.

| `slow_cause` | Evidence |
| --- | --- |
| `device` | The device delay is late. |
| `cpu` | Round trips are late, and so is the mean wait for the node's event loop. |
| `network_delay` | Every round trip is late. |
| `packet_loss` | Some round trips are late. Bursts of congestion look the same. |
| `bandwidth` | Every round trip is late, and 16 KiB take much longer than a ping. |
| `packet_size` | A ping returns and 16 KiB do not. The node may also be down. |

A slow node leads no group and gets no new copy while other nodes have space. It regains both
`rebalance_delay` after it has recovered. That wait doubles, up to 32 times, whenever the node becomes
slow again within ten such delays.

A node that competes for its core under bulk traffic can count as slow for some seconds, which moves its
primaries. Without a manager, a device that is slow but does not hang keeps its primaries.

Only one slow node loses its copies at a time, and only to nodes that stay under 80% full. None does
while more than one node, plus one in ten, is slow.
