# Release 0.3.0 on separate hosts

## Questions

Each was written before its cluster started.

1. **What rate does a rebuild sustain for minutes, on real disks and under the full load of a host?** On one machine
   the nodes share a disk, and a rebuild on tmpfs ends within 15 s, before checkpoints and journal reuse matter. Six
   storage hosts with 15 GB each answer it.
2. **What does a host carry with many real peers, what limits it, and does goodput hold at three times that?** Two hundred
   nodes on one machine share its cores and have no network. The minimal program loses most of its batching by 50 peers, so
   64 hosts of five cores answer it. They also rehearse the faults of the next question.
3. **Do 400 hosts with 12,000 disks carry 2 million verified IOPS through a storm, with a write p99 under 1.5 times idle and no
   live node declared down? Do they keep every acknowledged write through the loss of a rack and of all power?** The 64 hosts
   carried their share. They cannot show the cost of 400 peers, or one manager with 96,000 real groups.
4. **Does the reordered repair give a lost rack's groups their third voter sooner, and what occupies the manager's thread?** On one machine etcd
   has no network and no write is late. 64 hosts with 12,000 disks give the manager its full catalog.
5. **Are the stalls of question 3 gone in the release, at 400 hosts?** They needed a starved host among hundreds, and a manager with 800 sessions.

The answers: 23 MB/s for each survivor. 5,000 IOPS, limited by the network tunnel, and goodput holds. **No: 1 million IOPS held,
and 1.6 million was the most completed.** The storm met its ratio at 540,000, and no byte was wrong.
The first groups get their voter sooner, and no one function occupies the manager. **The stalls are shorter, but not gone.**

## Method

A host is a VM with a node on its virtual disk, a gateway with 30 disks, and `bench load` on one thread. One more host only stores,
and is destroyed. All links use TLS. [benchmarks.md](../docs/reference/benchmarks.md#many-hosts) has the tools. Every figure is one run.

The network is a software tunnel, one process on each host's own cores. The median connection's lowest round trip is 1.3 ms. The hypervisor stole
0.3 to 0.8 of five cores on average, and up to 3 on single hosts. Processors differ by up to a factor of two. So half of all writes took over
10 ms without any fault. **These runs say nothing about the limit of 10 ms, and their noise hides small effects of a storm.**

The load generator dies in a power cut, so it logs its acknowledged writes to a mapped file. The same log, with times, bounds a snapshot's
contents. The emulated cut kills the processes without closing connections, and drops the unsynced writes of etcd and the gateways. It keeps
`O_DIRECT` writes, so it does not test the store's flushes.

| Gateway | Dispatcher |
| --- | --- |
| Old | `87527965` |
| Scaled | The old one, with `queued_cost` multiplied by base latency / 0.5 ms, from 1 to 8, for requests up to 16 KiB |
| Base load | A draft of [base-load.md](base-load.md) without that factor, on `f8f25874` |

The product has both changes since `75030b51`, with another form of the factor. Only questions 4 and 5 ran with both.

## 1. Six hosts: the rebuild

Eight cores each, five old gateways at 5,000 IOPS, and no snapshot.

| | Idle, 40 s | First 30 s | First 77 s | Whole rebuild |
| --- | --- | --- | --- | --- |
| MB/s for each survivor | | 28 | 27 | 23: 15.7 GB in 135 s |
| Write p50 / p99, ms | 9.0 / 28.5 | 9.8 / 32.1 | | 12.4 / **14,100** |

The last group was complete after about 145 s. The rate fell when one survivor lost 4.6 of its cores to the hypervisor. Its busiest disk then fell behind
until the end of the run, well after the rebuild, and `bench load` aborted on a request of 60 s. A final scan of all disks was right.

### A window took jitter for its own queue

A window settles where rate x (latency - lowest latency) is 4.5 reads or 9 writes of 8 KiB. Here that difference was about 10 ms, whatever the flow sent. So a disk
got about 500 reads a second, and the busiest is offered 530. One machine never showed it, since its whole latency is under a millisecond.

## 2. 64 hosts: the load of a host

1,920 disks, with 16 MiB used of each. Steps last 8 to 13 s. Rows with several values are separate runs.

| Offered IOPS a host | Gateway | Completed | Write p50 / p99, ms | Cores of node, gateway, tunnel |
| --- | --- | --- | --- | --- |
| 1,000 | Old | All | 5.1 / 25 | 0.54, 0.46, 0.39, with polling |
| 2,500 | Old | All | 12 / 49 | 0.47, 0.35, 0.52 |
| 2,500 | Scaled | All | 14 / 60 | 0.46, 0.33, 0.51 |
| 5,000 | Old, before and after the next three rows | 4,830; 4,580 | 37 / **4,600**; 51 / **6,200** | 0.55, 0.41, 0.62 |
| 5,000 | Scaled | All | 46 / **136** | 0.56, 0.42, 0.63 |
| 5,000 | Scaled, `network_threads = 0` | All | 35 / 111 | 0.55, 0.37, 0.62 |
| 5,000 | Scaled, sockets asked for CUBIC instead of BBR | All | 41 / 154 | 0.56, 0.42, 0.63 |
| Depth 8 on each disk | Old; scaled | 6,200; 5,650 | 47 / 102; 51 / 145 | 0.62, 0.42, 0.69 |
| Depth 64 | Old | 7,900 | 239 / 1,113 | 0.78, 0.63, 0.85 |
| 15,000, for 9 s | Scaled, CUBIC | 10,300 | A growing backlog | 0.78, 0.65, 0.78 |

Goodput rises under overload, presumably because requests share packets again. No node was declared down, but 572 groups were degraded. Gateway threads and the
congestion control made no difference beyond the spread. The sockets' actual algorithm was not checked.

With scaled gateways, a storm at 320,000 IOPS had a write p99 of 136 ms against 125 idle, or 1.09. The loss of 8 hosts of one rack at 2,500 IOPS a host gave 1.06, and their return 1.27.
After a power cut, all disks and snapshots were right.

## 3. 400 hosts

Ten racks, three control hosts of eight cores, and 12,000 disks of eight groups with 16 MiB used. Creating and attaching them, from all hosts at once, took under a minute.

| Offered IOPS | Gateway | Completed | Write p50 / p99, ms | Cores of node, gateway, tunnel |
| --- | --- | --- | --- | --- |
| 540,000 | Base load | All | 12 / 93 | 0.43, 0.34, 0.52 |
| 1 million, the first load | Base load | 98.5% | 65 / 8,800 | 0.48, 0.36, 0.64 |
| 1 million, for 24 s | Scaled | All | 63 / 432 | 0.49, 0.36, 0.65 |
| Depth 16 on each disk | Base load | 1.26 million | 163 / 920 | 0.59, 0.42, 0.80 |
| 2 million, for 18 s | Scaled | **1.6 million** | A growing backlog | 0.68, 0.49, **0.91** |

A step of 2 million with the base-load gateway completed about 3,400 IOPS a host, but a fifth of the hosts started it late. Release 0.1.0 collapsed at 800,000, on hosts of three cores.

**The tunnel is the limit.** It is the only process near a whole core, and three quarters of the late writes have the cause `network` or `replication`. One host's profile, with 5,000 IOPS offered:

| Percent of busy time | Kernel | User space |
| --- | --- | --- |
| Tunnel | 22 | 7 |
| Node, without libraries | 11 | 7 |
| Gateway, without libraries | 6 | 4 |
| Load generator | 8 | 5 |
| The virtual disk's kernel workers | Over 12 | |

So reaching the [target for a node's cost](unbatched-cost.md) would save about 3% of a host's time, and none of the tunnel's. That work was not resumed.

**Projection.** At 4,000 IOPS a host, a request cost the node 170 us and the gateway 120. At 5,000 that is 0.85 and 0.6 of a thread, so 2 million would fit without the tunnel, but with
no headroom on such VMs. `steadydisk_cost_benchmark` gives about 160 us on a busy machine. The advice to stay below a third of the peak therefore needs faster cores, or two or three nodes on each host.

### Faults at 1,350 IOPS a host, a third of the most completed

| Phase | Write p50 / p99 / p99.9, ms | p99 / idle | Longest, s |
| --- | --- | --- | --- |
| Idle, 34 s | 11.7 / 93 / 239 | | 1.8 |
| Storm, 83 s: a host is destroyed, 12,000 snapshots are taken and 12,000 deleted | 10.4 / 78 / 277 | 0.84 | 13 |
| The next 16 s | 12.8 / 85 / 373 | | 14 |
| Idle, 20 s | 12.8 / 90 / 254 | | 1.0 |
| A rack of 40 hosts without power, 35 s. Their load ends too. | 13.2 / 118 / **4,200** | 1.30 | **24** |
| Its return, 35 s | 10.7 / 93 / 2,500 | 1.03 | 17 |

- The storm's ratio is below 1 because stolen time fell from 0.69 to 0.61 cores. Its intervals of 10 s have 67 to 90 ms.
- The destroyed host's 1.9 GB were rebuilt within 4 s. The snapshots took 82 s, as paced, and 10 s without load.
- No live node was seen down. That rests on `status` every 2.4 s, and on the manager's log, of which the part from the second overload until 10 s into the storm was not kept.
- Every group had three copies 28 s after the rack's nodes had returned. During the outage, up to 9 groups had one complete copy, for about 10 s.
- After the power cut, the cluster was `ok` 14 s after the daemons' start, and all 12,000 disks had been read after 20 s.
- **No byte was wrong:** in any read under load, in those 201 GB, or in the 201 GB of all snapshots. Their bounds are 82 s apart, so 20 more snapshots of busy disks were taken singly in the storm. They were right too.

## 4. 64 hosts: a rack's third voters

After a rack's loss the manager changed the records of all its groups at once. A command leaves only when every earlier change is durable, so the first
group waited for the last one's record. Meanwhile each had two voters, and stalled with either.

| Change | Gain |
| --- | --- |
| The reconciler pauses at four pending transactions, finishes begun changes first, and changes the groups of one record together | In the simulator, with 2,400 groups and a slow etcd, the first tenth, the median and the last got their voter after 3.7, 6.1 and 7.3 s instead of 6.7, 7.9 and 9.1. The parts were not measured singly. |
| A gateway reports late requests at a bounded rate | 30 late volumes send at most 5 records in a heartbeat instead of 30. The manager's CPU below shows no gain. |
| A connection attempt to a manager lasts up to 3 s after failed ones | A leader that needs over 1 s to accept is reached at all. |

The hosts had 12,032 disks with 2 MiB used, at 1,350 IOPS on each of 58 hosts. The lowest round trip was 0.8 ms, and the smoothed one 6.6. The other six hosts lost power for 20 s, six times.
Managers of `cb180deb` and of this change alternated, with the same nodes and gateways. The rack held fewer voters each time, since some substitutes completed and stayed.

| Outage | 1, old | 2, new | 3, old | 4, new | 5, old | 6, new |
| --- | --- | --- | --- | --- | --- | --- |
| Groups | 26,592 | 22,124 | 18,907 | 18,705 | 16,713 | 15,441 |
| Still with two voters, percent | 96 | 62 | 99 | 58 | 95 | 42 |
| At, s | 3.3 | 2.5 | 2.4 | 2.3 | 2.4 | 2.6 |
| Longest interval between two answers to `status`, s | 3.7 | 0.9 | 2.9 | 0.9 | 1.5 | 0.9 |
| Write p99 before, ms | 63 | 37 | 35 | 25 | 41 | 38 |
| In the outage, ms | 65 | 31 | 36 | 35 | 38 | 39 |
| Longest write in the outage or the return, ms | 1,080 | 246 | 373 | 445 | 254 | 362 |
| The leader's cores before, and in the outage | 0.40, 0.66 | 0.36, 0.55 | 0.30, 0.54 | 0.25, 0.50 | 0.20, 0.51 | 0.27, 0.45 |

**The first groups get their voter sooner, and the rest follow at 5,000 a second.** Whether the last does is unknown: the script truncated the later samples of that count. By the catalog's records,
the new manager ended after 5.7, 4.7 and 4.2 s, and the old one, whose commands came later still, after 8.2, 5.3 and 3.2. The guests' latency shows no difference at this size.

The leader's profile is flat. Under load, wake-ups take 17% and allocation 6%, and in the outage no function of ours exceeds 3.3%. It includes a `status` every 0.7 s.

The run found one fault. A slow node with a lower id was vacated first, so 3,658 groups kept a dead spare for 12 s longer. Nodes that do not work now come first.
No read was wrong, and all disks were right after a power cut. Question 2 was not repeated with the released dispatcher.

## 5. 400 hosts with the release

The setup of question 3, with `6044b144`. The median connection's lowest round trip was 1.1 ms, and its smoothed one 8.5. Nine hosts lost over two cores to the hypervisor.
**One was the leading manager's, which lost 3 to 3.5 of eight throughout.** Its loop was saturated before any fault, so this run cannot compare managers.

The faults ran at 540,000 IOPS. Their rows cover the 360 hosts that kept their power.

| Phase | Write p50 / p99 / p99.9, ms | p99 / idle | Longest, s | In question 3 | Gateways with a write above 1 s |
| --- | --- | --- | --- | --- | --- |
| The load's first 10 s | 20 / 1,450 / 3,040 | | 4.9 | | 256 |
| Idle, 24 s | 15.3 / 125 / 531 | | 3.6 | 1.8 | 8 |
| Storm, 109 s | 13.2 / 108 / 407 | 0.86 | 5.2 | 13 | 32 |
| A rack without power, 35 s | 13.2 / 129 / 581 | 1.03 | 7.6 | 24 | **210** |
| Its return, 35 s | 14.0 / 111 / 373 | 0.89 | 4.0 | 17 | 6 |

| Offered IOPS | Completed | Write p50 / p99, ms | Longest, s | Cores of node, gateway, tunnel |
| --- | --- | --- | --- | --- |
| 1 million, from 7 to 27 s | All | 63 / 1,370, and a p99 of 320 to 380 in the last 12 s | **23**, on a host that lost 3 cores | 0.48, 0.33, 0.66 |
| 2 million, from 6 to 20 s | **1.38 million** | A growing backlog | 26 | 0.62, 0.41, 0.83 |

**The stalls are shorter, and not gone.** The outage's p99.9 fell from 4.2 s to 0.6, but more gateways saw a write above 1 s. Ratios below 1 again follow stolen time, which was 0.67 cores idle and 0.6 later.
The peak is 14% below that of question 3. These were other VMs, and snapshots were still running, so the dispatcher's share of that is unknown.

- **The third voters took 35 s,** at 830 groups a second. The starved leader is the presumed cause, since the same code did 5,000 a second in question 4.
- **`snapshot create --all` failed for 2,070 of 12,000 disks,** after 240 s, and said so. They were the last in its order, so their turn came in the rack's repair or the load steps. Presumably they timed out
  behind the repairs, which precede snapshots. The start of the error message was not kept. The storm's phase thus had only a part of the snapshots.
- No live node was declared down, by the leader's complete log. Every group was complete 13 s after the host was declared down.
- After the power cut, every group was complete 14 s after the daemons' start, and all disks had been read after 26 s.
- **No byte was wrong:** in the reads under load, in those 201 GB, or in the 167 GB of snapshots of the 331 hosts that had all of theirs. Their bounds are 240 s apart, so that check is weak.
- At 1 million, the four hosts with the longest writes had each lost over two cores. In the first seconds of each load, most gateways had writes above 1 s.

## Open

- **Writes above 1 s at a rack's loss.** Of 4,557, 91% were sent in the first 9 s. The tunnel delays packets between hosts that have not talked for 30 s, by seconds if many begin at once, and takeovers use such pairs.
  That would also explain the start of the first load. It was not isolated, so a fault of the product is not excluded. With 64 hosts, where the tunnel has no such delay, six outages had no write above 1 s.
- **The manager's one thread has little headroom at 400 hosts.** Jitter causes 400 to 700 takeovers a second, and 20 to 40 nodes are slow at any time. In question 3 the leader used 0.3 of a core without load, 0.7 under it, and 0.95 after the rack's loss,
  with a `status` every 2.4 s. Emulated hosts had suggested 0.15. A thousand such hosts would presumably saturate it. A starved leader does not yield to a standby.

## Wrong guesses

- The node's cost with many peers was expected to be the limit. It never used more than 0.8 of its thread on average.
- Five cores were chosen to relieve the three of the last test. They stayed a third idle, since the tunnel did not use more than one.
- Two voters were taken for the cause of the writes above 1 s. But from 9 to 35 s after the rack's loss in question 5, with up to 24,000 such groups, those writes were rarer than idle.
