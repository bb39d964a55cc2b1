# The control plane and the fleet at scale

## Problem

The customer has 400 hosts, 12,000 disks and about 100,000 groups, and the design must hold at 1,000
hosts and 400,000 groups. The only evidence was a simulation in virtual time, where CPU work is free.

`bench control-plane` runs real managers and etcd against emulated hosts. Its first run never
finished creating the volumes: after 2.5 minutes the manager had declared healthy nodes down 2,756
times. One visit of a group costs 2 to 3 µs, almost all in cache misses, so any loop over all groups
takes a second. That is longer than the node timeout and than every client's silence timeout.

Figures marked *shared* come from a 32-core machine that builds kept overloaded. The others come
from 8-core VMs that ran one to three such benchmarks and nothing else. Each is one run.

## Feedback loops

Every failure was a loop in which a slow manager made more work for itself.

| Loop | Change | Gain |
| --- | --- | --- |
| Nodes reported every changed size every 2 s: 600,000 reports a second, each marking a group | Small changes are limited to 20 a second for each node, and mark nothing | False "down" events in 2.5 minutes: 2,756 to 1,035 (shared) |
| 2,000 sockets shared 128 receive buffers, so timers fired while heartbeats were unread. Each late node marked 1,200 groups | 2,048 buffers, with hash tables for the reports | Creation went from unfinished after 5 minutes to 117 s |
| `volume list` took 1.1 s. Its client timed out after 1 s and asked again, until the manager lost leadership | Listing and status run in steps | From a livelock to 1.1 s without a stall |
| A listener accepted one connection in each iteration. After a failover, nodes timed out in the accept queue and were replaced | 64 accepts in an iteration. Measured with the next row | Failover at 400 hosts: 68 s and 2,577 needless replacements, to 5.8 s and none |
| Without a leader, 2,000 processes were rejected 13 times a second by each standby: 1.2 million connections in two minutes | A standby answers 256 a second and leaves the rest waiting for a leader | See above |
| Each joining node sent its address to every process | One broadcast in 200 ms | First start of 1,000 hosts: 8.7 to 1.9 s (shared) |
| After a power loss, the last third of the hosts were replaced while they booted | A mass failure lasts while hosts keep returning, and a new leader starts in one | 0 to 3 members replaced in a cold start of 1,000 hosts; the last two hosts are not protected |

A client-side backoff was rejected by arithmetic: at a useful reconnection delay it still allows
thousands of TLS handshakes a second.

## Failover

Every transaction rewrites the leader key. So if a standby's compare-and-swap succeeds, nothing has
changed since it first saw that revision, and it can read the catalog during the election timeout.
That needs no watch and no warm replica. The read runs in 8 parallel ranges, because etcd 3.4 counts
all remaining keys for each page. Neither change was measured alone.

At 1,000 hosts with 350,000 snapshots, the new leader had loaded the catalog about 4 s after the
kill. It needs 7 s more to take 1.2 million reports and assess 400,000 groups, so **the 5 s target
is missed**. Its first reply took 4.1 s in one run and 8.0 s in a later one; the cause of that
difference is unknown. Holding the reconciler until the reports are in gained only 0.4 s of 5.8 at 400 hosts.

[manager-failover.md](manager-failover.md) has the redesign that meets the target, and protects the
last hosts of a cold start.

## Snapshots of a fleet

`bench fleet --scale 0.25` had a storm p99 of 6.9 times idle. For each update, a gateway copied and
serialized all 1,500 assignments and scanned all its volumes three times. It now keeps them encoded,
visits only the volumes that are starting, and pauses after a save. The ratio fell to 1.7 (shared).
Large requests also start their tasks at an even rate, which was not measured alone.

At full size on 18 reserved cores, the ratio was 1.69 and the snapshots took 13 s. A later build, with
the even rate and on a busier machine, gave 1.96 and 15.9 s. The nodes used 13 of those cores, at
about 650 µs for each request. A profile at a quarter of the size was flat apart from the kernel's
wake-ups. So neither run shows whether the even rate helps, and both targets are missed.

etcd is compacted after 100,000 changes or 60 s. Its file grew for 8 nights, until the first
deletion, and then stayed between 171 and 176 MB through night 30.

## The fleet storm's p99

`bench fleet` then had a ratio of 1.75. Reads were as slow as writes, and most late writes had the
cause `gateway_stall`, although a gateway used a third of a core. So they wait for a core, not for a
device. In a profile at half size on 18 cores, the storm raised the nodes from 5.7 to 8.7 cores, the
manager from 0.13 to 0.5 and etcd from 0 to 0.3. The nodes' profile is flat apart from wake-ups.
The timeline has two parts: a p99 about 1.4 times idle while snapshot tasks run, and a spike of 30 to
70 ms when the backfills start.

The options ran at a quarter of the size on 8-core VMs. Their idle p99 varied from 2 to 24 ms, so only
large differences count.

| Cumulative change | Storm / idle, write p99 | Manager's CPU in a run, s |
| --- | --- | --- |
| None: 2,500 tasks a second for each request | 2.1 to 5.6 | 7 |
| 6 tasks a second for each node, the rate that 400 nodes had | 1.7 to 2.6 | 13 |
| 4 for each node, and deletions at an eighth of that until the snapshots have started | 1.6 to 2.6, and one disturbed run | 19 |
| Polls every 25 ms instead of every 1 ms | 1.2 to 2.8 | 10 to 14 |

We expected a lower rate to cost no CPU. But with a poll every millisecond, nearly every task had its
own transaction, and the manager and etcd used half a core each at any rate. A gateway also computed
its statistics for each acknowledgement of an update, and now does so only twice a second. Together
with updates every 40 ms, which were not kept, that gave 1.5 against 2.4 in one pair of runs.

These made no difference beyond the spread: no polling in nodes or gateways, scheduler slices of 100
and 300 µs, and commit notices every 200 ms instead of 10. With two storms at `--scale 0.1` on one
8-core VM, the idle p99 was within 25% with and without polling on five VMs of seven. On the other two
it was two to four times higher with polling. Their quiet phases were slow too, so the host may have
been the cause. That is not resolved.

One full-size run at `8229e13` on an idle 32-core machine gave **1.26**, with 7.2 ms idle and 9.1 ms in
the storm. The rebuild interval's ratio was 1.48. That machine's idle p99 was well above the 4.3 ms of
the earlier run, and it lost half a core to its host, which flatters the ratio. No run of the old build
alternated with it. The price is time: the snapshots take 7.7 s instead of 5.7, the concurrent deletion
14 s, and creating the volumes 7.7 s instead of 4.9. The smallest rate is 1,000 tasks a second.

A snapshot or a deletion is a commit on three nodes, like a write. 24,000 of them in 14 s add a sixth
to the 10,000 writes a second, on cores that 400 nodes share. Fewer commits are the next step: a
deletion could ride on the group's next snapshot. The spike at the start of the backfills remains.

## Release 0.3.0 on one machine

**`bench fleet` fails at full size.** Its first run with TLS and eight groups for each disk, on an idle 32-core machine, did not create about 330 of the 12,000 volumes, so no phase ran. The nodes used
3,500 core-seconds, and the largest had 1,383 descriptors. At a quarter of the size on 12 disturbed cores, 9 of the first volumes timed out too, and 74% of the nodes' profile was in libcrypto, mostly big-number arithmetic.

The first groups connect nearly every pair of nodes. By calculation, up to 277,000 connections with this machine's [P-384 handshakes](tls.md#handshakes) take 42 s of 32 cores, and `request_timeout` is 20 s.
On 400 separate hosts that is 3 s of a core each, and creation succeeded. Not tried: X25519, a window of creations that starts small, and fewer connections for each pair.

`control-plane --three-racks` with TLS ran once at `fedb401d`, on a loaded machine. Every group had three racks 42 s after the return, against a target of 120, and no copy was discarded. A group had two voters for 20 s on average.
With 1,000 hosts, starting took 32 s and creation 175 s there, and the run was stopped before the failover. **That target is unmeasured with TLS and spares.** At 400 hosts, creation took 34 s before
[the reordered repair](separate-hosts.md#4-64-hosts-a-racks-third-voters) and 35 s after it, side by side.

## Separate machines

These runs are of release 0.1.0, and `docs/reference/performance.md` of release 0.2.1 has their table. [separate-hosts.md](separate-hosts.md) has later ones. What else they showed:

- With a 3 ms round trip and 30 ms of jitter, a healthy 12-host cluster made 250 takeovers a second.
  After the timeouts began to follow overload ([failover.md](failover.md)), it made about 2.
- 116 of 400 gateways never registered. The standby had kept their TLS connections unstarted, which
  `Connection::start` forbids and plain sockets tolerate. It now starts them and keeps the messages.
- Peak IOPS for each host fell from 8,300 at 12 hosts to 5,800 at 40 and 2,600 at 400, with the cores
  saturated. The likely cause is that requests to 400 peers share no packet; that was not isolated.
- **Overload can collapse.** At 400 hosts, 800,000 IOPS were offered while other hosts still filled
  their disks and all disks were snapshotted. On 182 hosts a request waited over 60 s. One write spent
  69 s in retries. Dozens of live nodes were declared down, and some snapshots timed out. No byte was
  wrong, and the cluster healed when those hosts stopped their load.
  [overload.md](overload.md#the-collapse) has the causes and their removal.
- At 40 hosts, 5,000 IOPS each was more than the slowest hosts could carry, and their queues reached
  45 s. An open loop should be sized by the slowest host, not by the mean peak.

## Wrong guesses

- Huge pages for the manager's heap gained 6% in creation and 21% in snapshots, and fixed no loop.
- The emulator is one thread. On the shared machine it was descheduled, and all 1,000 nodes were
  rightly declared down. The benchmark needs about four idle cores.
- Marking only a late node's groups with slow voters was written and dropped, because by then every
  late voter was replaced early.

## Basis of the sizing rules

| Resource | Rule | Basis |
| --- | --- | --- |
| Capacity | Three times the written data and what snapshots retain. Stay below 80%: snapshots are refused at 90% and writes at 95%, and a rebuild needs room for the largest host or rack. | Limits of the product |
| Memory for block maps | 3.5 GiB per TiB, so 13 GiB for 4 TB | Measured on one store with seven snapshots |
| Memory budget | By default 30 GiB for 4 TB, which only very thin volumes approach. Writes stop when the maps reach 75% of their part, so a full 4 TB node needs a `memory_budget` of 20 GiB. | Calculated |
| Other memory | About 50 MiB with little load. 185 MiB under load with TLS and 400 peers. | Measured |
| Descriptors | Up to 4 for each other node, and 2 for each gateway. A node raises its soft limit to the hard one. | 2,363 measured with 400 nodes and 400 gateways |
| Network | With half writes of 8 KiB, 16 KiB in each direction for each request of a host that also runs the guests: 0.7 Gbit/s at 5,000 IOPS. Add the rebuild rate. | Calculated |
| Drive endurance | At 5,000 IOPS a host with half writes of 8 KiB, a 4 TB drive takes 3.2 drive writes a day, or 1.9 if its durable writes take under 100 µs. A slower drive gets small writes twice. | Calculated from 2.44 and 1.43 measured device bytes for each byte of a copy |
| CPU | A node has one I/O thread. Give it a core of its own, and the gateway another. | See below |

Run three of each. The leader's work is on one thread, so prefer fast cores, and give the host four.

| Hosts | Disks | Groups | Leader's memory | Idle leader, cores | etcd file | Snapshot of all disks |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 20,000 | 160,000 | 340 MiB | 0.15 | 80 MB | 13 s |
| 1,000 | 50,000 | 400,000 | 770 MiB | 0.3 | 176 MB | 27 s |

All are measured with emulated hosts and seven snapshots of each disk, without TLS. Cost grows about
linearly: about 2 KiB of memory for each group, and 0.3 KB of etcd for each snapshot. A disk has 8
groups for each 64 GiB. A manager needs 2 descriptors for each node and 1 for each gateway. Size a
standby like the leader, with room for its own copy of the catalog, which it holds beside the
leader's state while it takes over.

With 400 real hosts, 12,000 disks and TLS, the leader used 500 MiB and 0.3 of a core. Under load on a network with heavy jitter it used 0.7, and 0.95
after a rack's loss.

The manager compacts etcd's history itself, so etcd's default quota of 2 GiB is enough.

A dead host's groups are rebuilt by nearly all survivors, so the time is its data divided by the sum
of their rates. These times are **projected** for
4 TB and 399 survivors:

| Rate for each survivor | Basis | Time |
| --- | --- | --- |
| 35 MB/s | The target | 4.8 minutes |
| 23 MB/s | Measured on six VMs at 5,000 IOPS for each survivor: 15.7 GB in 135 s | **7.3 minutes** |
| 20 MB/s | The floor | 8.4 minutes |

The goal of five minutes has not been met on separate machines. The test with 400 hosts rebuilt its 1.9 GB within 4 s, which gives no sustained rate.
Uneven sources can make a
rebuild up to three times as long; see the placement journal.
