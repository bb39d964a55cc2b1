# Timeouts under overload

[One dispatcher](dispatcher.md) has since replaced the gateway's limit in bytes.

## Problem

A silence of 3.5 ms means failure in a cluster that commits in 0.6 ms, and nothing in one that takes
50 ms. Saturating 8 nodes for 12 s caused up to 2,100 takeovers among 192 groups, with no fault. On 12
VMs with up to 30 ms of network jitter, a healthy cluster made about 250 a second.

## Changes, and their gains

`fio` with 24 volumes on 4 gateways writes at random for 12 s, on a machine that was also compiling
(load average 50 to 100). The large writes are 64 KiB at depth 64 under `fiora`, on 14 cores. The
small ones are 8 KiB at depth 128 without a profile, on 4 cores. Each cell lists its runs. Unrelated
changes lie between the rows, so only the takeover counts mean much.

| Cumulative change | Large: takeovers | Large: p99, ms | Small: takeovers | Small: p99, ms |
| --- | --- | --- | --- | --- |
| None | 2,099, 1,986 | 506, 567 | 1,273, 1,838 | 194, 155 |
| Timeouts follow the median commit, and a backlog is compared with the peers | 515 | 617 | 1,674 | 169 |
| A false suspicion adds half to the penalty, not an eighth, and it halves in 2 s, not 0.5 s | 424, 317 | 785, 617 | 183 | 144 |
| After `kBusy`, one request in flight and a retry within 8 ms. No handoff under overload. | 145, 171 | 376, 257 | 120, 166 | 130, 134 |
| The same 50 minutes later, at a load average of 110 | 286 | 388 | 302 | 194 |

We expected the median alone to be enough. It did nothing for the small writes, probably because most
of their wait is in the gateway's queue and a commit is fast unless a node is descheduled. The old
penalty settled at about twelve false suspicions a second for each gateway, and the new one at one.

Fewer takeovers first made the large writes' p99 worse. A refused group resent its whole pipeline,
after a backoff that grew to 100 ms while luckier groups kept theirs at zero.

The cost is a later detection of a real failure during an overload, and for some seconds after it.

## Replacements

No node was declared down in any of these runs. Replacing voters after 200 ms
([failover.md](failover.md)) brought a new risk: a node was late up to 3 times in a run. The
manager's timeouts grow by four times the median node's peak heartbeat delay, and that was not enough.
The early replacement is now given up faster, by 16 times the part of that delay above 5 ms. Two
runs with that rule had no late node, but so had the four before it, so its gain is not shown.

A node's own delays postpone only its early replacement. Letting them postpone the node timeout would
make the rebuild slowest for the most erratic node.

## The collapse

With 400 VMs offered about twice their capacity, requests waited for over a minute, and one write
spent 69 s in retries. We suspected the fixed resets of silent connections. They were a minor part.

Local processes pinned to four cores did not reproduce it, because the pinning did not hold on the
shared machine. 60 VMs of one core did at once. Each ran a node on tmpfs, a gateway with 50 disks and
`bench load`, over TLS and a software tunnel. Goodput fell for as long as the load lasted, and the
rare-path counters of two such runs showed four loops:

| Loop | Evidence |
| --- | --- |
| A gateway kept up to 64 requests of each disk in flight. They queued in the nodes' sockets, so every message took about a second. | Up to 14 MB unread on one host |
| A pre-vote timed out after 100 ms, and its late answers were dropped. A group that had lost its primary could not elect another. | 125,000 elections timed out. Writes spent 46 s in retries. |
| The hedge delay ended at 150 ms, and a round at 100 ms more. Most reads went to all three copies, repeatedly. | More hedged reads than completed ones; 593,000 read timeouts |
| A node did not read the manager's keep-alive within 1 s, reconnected, and was declared down meanwhile. Its voters were replaced and reinstated, and each change restarted the group's reads. | In a later run, each of seven "down" events came about 1 s after that node's reset. 2 million restarted reads. |

### Changes, and their gains

2,000 IOPS of 8 KiB offered for each host, 120,000 in all. One run each, of 40 to 70 s. Processors
differ, and other changes to the data path lie between the rows.

| Cumulative change | IOPS at the end | Slowest gateway | Nodes declared down |
| --- | --- | --- | --- |
| None | 36,000, falling from 72,000 | 0 | 108 |
| Elections, hedges and read timeouts follow the delay | 57,000, falling from 70,000 | 1 | 87 |
| Each disk's depth falls to 4 above a latency of 50 ms | 49,000 | 656 | 5 |
| Instead, to 4 above 250 ms | 60,000 | 739 | 4 |
| Instead, to 16 above 100 ms | 71,000 | 1,039 | 6 |
| With 256 receive buffers instead of 32 (not kept) | 71,000 | 1,037 | 2 |
| A saturated node waits 3 s for the manager, and a limit in bytes replaces the depth | 74,000 | 1,083 | 0 |

We expected the lowest depth to cost nothing, since the cores were saturated either way. It cost a
third: requests in flight are what shares packets and journal writes.

The depth limit (commit `4b12836`) then failed completely with 256 KiB requests: 1 to 140 IOPS. A disk
that gets under 20 MB/s never counts as bulk, so 16 pieces of each of 50 disks were 100 MB in flight.
A depth cannot suit both sizes, nor gateways with 5 and with 500 disks. The limit is now in bytes and
for the whole gateway. One queue for all disks would let a failed group block the others, so each
disk gets a share instead. The hedge delay also learned only from first rounds, of which none
succeeded. A slow start for each disk was rejected, because it would delay every ordinary burst.

| Offered | Before | After |
| --- | --- | --- |
| 59,000 IOPS | 56,500 | 53,000 |
| 120,000 | 36,000, falling | 74,000 |
| 240,000 | 39,000 to 43,000, with 119 nodes declared down | 88,000, with none |
| 256 KiB at depth 16, MB/s written | 2 to 20, with the depth limit | 650 |

At the first load the limit costs 6%, because the busiest disks get only their share. The 256 KiB
load dips to a third for 10 s at its start. A run at 120,000 IOPS for 20 s with a snapshot of all 2,950
disks was verified in full, with no wrong read or error. The snapshots took 13 s, and one node was
briefly declared down. The 400 hosts were not repeated.

Waits are bounded by the client's queue depth over its share, not by a constant. With 256 requests
queued on one disk, the longest took 21 s.

### What the simulator added

`OverloadTest` charges a node 4 ms for each request, and raises 12 volumes' depth from 4 to 256.
Without the limit and the adaptive timeouts, completions in 10 s fall from 6,300 to 0. It found three
more defects, which the VM figures above include only where it says so:

- When the round trip jumped to 300 ms, every node stayed suspect for 10 s, since the estimate rose by
  a quarter for each pong. Two late pongs now set it: the election takes 3 s. In the last VM runs.
- After `kBusy` a stream resent the writes that had been accepted. Resending only the refused ones
  raised the count from 4,965 to 5,247 with small stores, whose space credit refuses most. That is
  still 15% below capacity, because the window reopens too fast. In the last VM runs.
- Two of five timings still collapsed for good. Replacement members refused reads that the complete
  ones were too busy to answer, and retries every 50 ms kept them all busy. With a retry delay that
  follows the hedge delay, eight of eight timings return to 6,000 within 10 s. Not run on VMs.
  Resending one write at a time after two failures helped less, and counting timeouts in the hedge
  delay not at all. Neither was kept.

We first took that collapse for a transient and only measured later. The next unrelated change moved
the timing, and the test then counted 0.
