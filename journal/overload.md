# Timeouts under overload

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

## Open

With 400 VMs offered about twice their load during the initial fill, throughput collapsed for a
minute and then recovered. One write waited 69 s, with the cause `silent_primary`. We suspect the fixed
resets of silent connections, after 2 s and 3 s, and the TLS handshakes that follow them. It has not
been reproduced or fixed.
