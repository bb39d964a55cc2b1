# What backups cost the guests

## Problem

The first full-size `bench backup` had a write p99 of 1.38 times idle during the first backup, against a target of 1.25. About 850 writes of its five minutes were late, and none of its idle phase.
The first `backup-fleet --scale 0.15` took 50 s for 1,800 volumes of 256 KiB, and 80 ms of the worker's CPU for each.

The guess was the cost of reading and encrypting the data on the nodes' threads. Most of the cost was neither.

| Cause | Change |
| --- | --- |
| Each job made a new event loop, loaded its credential, and opened TLS connections to the manager and to each node. | A worker's thread keeps them for its next job. It drops them after a failure, an idle second or ten minutes. |
| A transfer used the gateway's failure detector, which pings a node after 1 ms of silence. But the node queues background reads on purpose, so each waiting job sent it 1,000 pings a second. Pacing harder made no difference to them. | Transfers probe after 20 ms, as the manager does. |
| Backup reads had a rebuild's rate: half of the thread's idle time. Only the worker's speed limited them, so the two changes above would have raised the latency. | They are a class of their own, with 330 MB/s times the square of the thread's idle share, and at least 20 MB/s. |

The square keeps the added delay constant, because a queue's wait is proportional to 1 / idle share. Clones and reverts keep the former class, since a user waits for them.

That run was on an idle 32-core VM with pinned daemons, and had no stolen time:

| Before the changes | Result | Target |
| --- | --- | --- |
| Write p99 idle, and during the first backup | 1.76 and 2.44 ms: 1.38 | 1.25, missed |
| Write p99 over the five minutes, with a node's loss | 2.10 ms: 1.19 | 1.25 |
| First backup | 29 s | 120 s |
| Oldest promotable snapshot | 28 s | 60 s |
| Oldest newest backup of any disk | 90 s | |
| `backup-speed`: backup and export | 1,161 and 890 MB/s | Equal |
| Restore and import | 501 and 603 MB/s | Equal, missed |

## Each change's gain

A temporary build repeated full backups under the storm's load for each node, on 3 nodes with `nvme`, pinned to 12 cores of a VM whose other cores were compiling. It changed the variant
every 1.2 s, in random order. Each cell is the median of 12 to 18 intervals, and about 10% of a p99 is noise. The limits were then a fixed share of the idle time. An eighth of it equals the final formula at this load, within 15%.

| Run | Variant | MB/s a node | Worker's cores | Write p50, ms | p99 | p99 / suspended |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Backups suspended | | | 0.63 | 1.22 | |
| | Before | 103 | 2.7 | 0.83 | 2.38 | 1.94 |
| | Connections kept, no polling | 108 | 2.4 | 0.78 | 1.71 | 1.40 |
| | Also an eighth of the idle time | 24 | 2.4 | 0.74 | 1.83 | 1.49 |
| 2 | Backups suspended | | | 0.64 | 1.14 | |
| | Before | 111 | 2.8 | 0.78 | 1.64 | 1.44 |
| | Connections kept, no polling, probes after 20 ms | 132 | 1.3 | 0.76 | 1.56 | 1.37 |
| | **Also an eighth of the idle time** | 34 | 0.38 | 0.68 | 1.19 | 1.05 |
| | The same, and replies wait for an idle thread | 36 | 0.38 | 0.66 | 1.30 | 1.14 |
| | That with a quarter | 60 | 0.61 | 0.69 | 1.44 | 1.27 |
| | That with a sixteenth | 19 | 0.30 | 0.64 | 1.23 | 1.08 |

The last row of run 1 revealed the pings: a quarter of the rate, and the same CPU and latency. Sending the replies from an idle iteration, as [a rebuild does](idle-priority.md), gained nothing
above the noise, and was not kept. Kept connections and no polling were not measured apart.

In `backup-fleet --scale 0.15` on 15 nodes of a saturated machine, those two took the full backup from 50 and 52 s to 4.5 s. The worker's CPU time fell from 146 and 132 s to 5.4 s.

That scenario could not have finished: on 100 nodes, 2,880 replicas left no metadata for a second snapshot, and a store's metadata area has one size from 128 to 768 MiB. It now has the 400 nodes of `fleet`.
At `--scale 0.15`, with 60 nodes and 4 stolen cores, 1,800 volumes took:

| Jobs | Seconds | MB |
| --- | --- | --- |
| Full backup | 9.2 | 472 |
| Backup without changes | 7.8 | 0 |
| Nightly backup, under load | 15.2 | 67 |
| Pruning two backups of each | 3.4 | 1.5 deleted |

The scenario had 200 nodes in release 0.3.0, presumably because 400 fail during their TLS handshakes. That is a known issue of the product, and no reason for a smaller workload.

The bytes follow the changes. The time of volumes this small does not: each job costs 2 to 4 ms, whatever it transfers.

**The price** is the rate under load. An export or a backup gets about 35 MB/s from each node at the storm's load, and at most 330 MB/s at any load. Without load nothing changes.

## Restores

A restore reached 83% of the speed of `snapshot import`. It read 4 MiB from the repository, wrote them as one request, and ran no event loop while it read the next. Another thread now reads and verifies
ahead, and the requests have 1 MiB, as an import's do. **Its gain is not established.** At `--scale 0.15` on a saturated machine, the ratio was 0.89, 0.89 and 1.12 before, and 1.27, 0.81 and 1.08 after.

A restore writes through the gateway's [dispatcher](dispatcher.md), so it yields as a guest that copies a file does. It is no background work of the nodes, and each of a worker's jobs has a window of its own.
With 8 restores at a time beside the storm's load on 3 nodes, the write p99 was 0.8 to 4.6 times idle in six intervals, and the median 1.7 to 7 times. Those runs had 2 to 5 stolen cores and an idle p99 above 30 ms,
so they show only that guests probably notice restores. Lower the worker's `jobs` for a restore into a busy cluster.

## At full size, with verified restores

After [the fix of the schedule's expired base](bug-expired-base-fills-cluster.md), on VMs with 32 cores. The last two runs shared a VM.

| | cad90670 | e90c8187 | cad90670, with 4 to 5 stolen cores |
| --- | --- | --- | --- |
| Final snapshots and restores | Verified | Refused at 90% | Verified |
| Wrong reads | 0 | 0 | 0 |
| First backup / idle, write p99 | 3.48 | 3.40 | 1.20 |
| Five minutes with a node's loss / idle, write p99 | 2.77 | 1.03 | 1.12 |
| Late writes per million in those minutes | 2,035 | 343 | 32,894, and 29,292 idle |
| First backup, s | 56 | 53 | 99 |
| Oldest promotable snapshot, s | 48 | 28 | 69 |

The first backup's ratio is the same in both commits, and far above the 1.40 of an earlier machine. Most late writes were stalls of a gateway's thread. The load generator's own
requests were late as well, so competition for cores is the likely cause. **The difference in the five minutes is unexplained:** the first run's VM waited 20 s for its CPUs and
the second's 1 s, and the only run on the same VM had too much stolen time to count.

One run of commit 464b285e had failed its verification, and its cause was never found. These runs do not explain it.

## Not built

An incremental backup sends one request for each run of changed blocks. A request for all of a range's changes would save messages, but needs a new field on the wire.
