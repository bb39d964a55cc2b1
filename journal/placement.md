# Placement and repair

## Problem

Members must be balanced, and one node's groups must have many different peers, or its rebuild runs
between a few survivors. Fifty thousand volumes need 1.2 million choices among 1,000 hosts.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Least loaded of all nodes | A scan for each member. A stable load order repeats the same triples, and an empty node receives a whole rebuild |
| Uniformly random | 300 members a node have a standard deviation of 17, and real bytes are ignored |
| Least loaded of a random sample, with noise | Chosen |

The sample has 8 nodes for a new group and 4 for a rebuild. Load combines the member count, the
expected bytes, and the real bytes including those that rebuilds have yet to deliver. Nodes that are
late, in a peer's rack, over 85% full or slow are candidates only if no better one exists.

With 5,000 groups on 50 nodes, `placement_test.cc` finds every node within 3 of 300 members and
within 5 of 100 preferred primaries. The first node shares groups with all 49 others.

## Filling a cluster

The `aged` benchmark at scale 0.01 creates 25 volumes in one request, to fill 12 nodes to 85%. The
nodes ended between 63% and 95% full, and the manager refused the first snapshot. Reading the
placement showed three faults, which were fixed together and not measured apart:

- Real bytes do not grow while a batch is placed, so the node that was emptiest beforehand stayed
  preferred for the whole batch. Load now uses the larger of the real and the expected bytes. Only
  an overcommitted cluster, where the expected bytes cannot fit anyway, uses the real bytes alone.
- Expected bytes counted a partial extent as a whole one.
- A slow node received no new group until the others were 85% full, so its capacity was missing. It
  now competes with any node whose members could fill more than half of it.

The same run then left every node between 84% and 87% full.

With that fixed, writes in the storm got `ENOSPC` in four runs of five. Eleven survivors are 93% full
on average, and a store refuses writes at 95%. A rebuild could fill a node to exactly that limit,
sampled only four nodes, and used the slow node last. It now stops at 94%, and when every node is
nearly full it compares them all and ignores slowness. At this scale one 4 MiB group is also 3.6% of
a node, more than the whole margin, so the benchmark's unloaded volumes are now at most 1/128 of a
node. At full scale their size is unchanged.

## Repair rules

- One voter changes in each generation. A new member is chosen only while the other two vote.
- The membership is committed after the new member has reported. In a joint configuration, a voter
  that does not exist makes every write wait for both survivors.
- A retired member that can vote is preferred to a new one, and needs no quorum of the catalog's
  voters. The generation that retired it may never have committed.
- A group of a volume that is not ready is placed again under a new id, not repaired. It has no data,
  and this keeps the first voters out of the permanent record.
- The mass-failure test counts nodes that are halfway to their timeout. The nodes of one partition
  time out over a whole heartbeat interval, and the first two would otherwise start their rebuilds.

## Moving copies

Placement alone does not keep nodes even. Volumes are thin, and a node that is away for a second
comes back empty. The test case is the real manager with 30 fake nodes of 1, 2 and 4 TiB in 5 racks,
and 250 volumes that grow to Zipf 0.9 sizes after their placement, until the cluster is 60% full.

A move is an ordinary replacement whose retired member happens to be alive. It needs no new
protocol, and reinstatement already covers a failure during the move.

| | Worst node's bytes | Worst node's primaries | Copies moved |
| --- | --- | --- | --- |
| Placement alone | 16.5% from even | 130% from a third of its groups | 0 |
| First balancer: every full node sends to the emptiest node that is not busy | 4.9% | 4.7% | 84 |
| Then a new 4 TiB node, which ends with about 350 copies | 4.4% | 5.6% | 575 |
| Chosen: fullest source first, and wait for a busy target | 5.2% | 5.2% | 48 |
| Then the new node | 4.5% | 4.9% | 346 |

The first balancer moved 60% more than the new node received. Every source gave copies at the same
rate, so the small nodes emptied first, and were refilled from the large ones while the new node was
busy. The two corrections were not measured apart.

That result was one lucky seed. With six other random streams, 16% to 52% more copies moved than the
new node received. A 1 TiB node gave away one huge copy, fell from 62% to 36% full, and was refilled
with forty small ones. A source now prefers copies that leave it near the mean, and the excess is 3%
to 7% with the same seeds. The new node ends with more copies, about 390 instead of 260, as they are
smaller.

A wrong guess: with sizes that varied only twelvefold, placement alone stayed within 2.9%. Imbalance
comes from a few huge groups and from nodes that join, not from ordinary growth.

The rule compares pairs of nodes, not a node with the mean. With three unequal racks the mean cannot
be reached, and a new node could fill only until its rack fell below it. A move may not reverse the
order of its two nodes, so moves end.

## Primaries

Gateways move primaries away from a node that stalls, and a prompt balancer would move them back.
So a target must have been neither late nor slow for `rebalance_delay`. The first balancer moved one
primary a second in the whole cluster, and only to a node under half of its share. That cannot reach
10%, and would take seven minutes for one returning host of 1,000. Each node now gives up to four a
second, or 128 when it is about to stop.

New groups prefer the member with the fewest primaries, whatever its size, which explains the 130%
above. The balancer corrects it, so the initial choice stays simple.

## Rebuild width

A host's width is the number of hosts with which it shares a group. Copysets limit it, so that fewer
triples of hosts hold a group. `tools/copyset_model.py` places 100,000 groups on 400 hosts of 4 TB,
with sources that send 80 MB/s and one host failure a week:

| Width | Rebuild with even sources, minutes | By the busiest source | Loss if 3 hosts fail at once | Groups lost then | Losses a year, independent failures |
| --- | --- | --- | --- | --- | --- |
| 8 | 106 | 120 | 0.005% | 188 | 1e-7 |
| 19 | 43 | 57 | 0.013% | 75 | 6e-8 |
| 47 | 18 | 33 | 0.031% | 30 | 2e-8 |
| 89 | 9.4 | 23 | 0.063% | 15 | 1e-8 |
| 157 | 5.3 | 15 | 0.126% | 8 | 9e-9 |
| **390, unrestricted** | **2.1** | **6.0** | **0.94%** | **1** | **1e-8** |

The real rebuild lies between the two time columns: the second ignores that a group can be read from
either survivor.

Unrestricted placement stays. The chance of a loss times its size is 0.0094 groups in every row, and
each lost group damages one disk, so a narrow placement only trades frequency for size. Only the
widest meets the goal of five minutes. The price is real: three simultaneous, permanent failures in
three racks lose some data 7 times as often as at width 157, and that risk far exceeds the one from
independent failures. Rack labels remove the correlated failures within one or two racks.

## Details in release 0.3.0

The manual has a summary of these.

### Placement

A group's copies are on three hosts, and in three racks when the `rack` labels allow it and those nodes
are under 85% full. The manager
moves a copy when:

- it shares a host with another copy, which release 0.2.0 could cause. The group is degraded until then;
- its node is draining, or has been slow for five minutes;
- two nodes' used fractions differ by more than 8% of the mean, and by more than 2 points;
- it shares a rack with another copy, and a node in a free rack stays under 70%, or near the mean.

Space precedes racks: a copy may share one in order to relieve, or to spare, a node that is over 80% full and
well above the mean.

From 240 nodes, the nodes of each host are divided among sets of at least 120, and a group stays in one set unless racks, health or space
prevent that. More devices in each host then add no peers to a node. A device is rebuilt by its set, and a host by the whole cluster.

A move takes the original's vote only after the target has stored its new member, the primary has reached it, and it has
reached both other voters. Otherwise the move is cancelled after 10 s, or later while thousands of groups change. It is also cancelled if the target becomes faulty.
Moves wait for `rebalance_delay`, unless a node is over 90% full.

Moves are paced like rebuilds, at most eight to a node, and none starts towards a node that is
receiving a rebuild. The original stays until three copies are complete, so a moving group is not
degraded, unless the target stores no new writes. `status` counts it in `moving_group_count`. If the target falls silent, the original votes
again. The move resumes with its progress if the target answers within `member_timeout`.

Primaries move until every node leads a third of its groups, within 8%. A slow node gets no primary,
and gets copies only from nodes that are over 80% full.

Balance is by bytes and primaries, not by requests. Striping spreads a busy disk over eight groups.

### Racks

| Racks | The outage of one rack | What to do |
| --- | --- | --- |
| None, one or two | Stalls each group with two voters there. If its disks are destroyed, recent writes can be lost. | Bring the rack back, or salvage. |
| Three, equal | Every volume serves. A second rack's outage stalls volumes until one of the two returns. | Bring it back. If it is lost, add a rack and run `node remove --force`. |
| Four or more | Every volume serves. The new voters are in a third rack, so a later outage of a second rack is survived too. | Nothing. Run `node remove` if it is lost. |

This holds while `rack_exposed_group_count` in `status` is 0. It counts the groups whose working voters are in fewer than three
racks, and is always 0 in a cluster with fewer racks. It does not affect `health`.

When every node of a rack of several hosts is silent:

- Its groups get a third voter for new writes at once, unless over 40% of the hosts are silent.
- Older data keeps two copies for `rack_timeout`, 10 minutes by default, which starts again under a new manager. A group that loses
  another copy meanwhile is rebuilt at once.
- The rebuild then fills the other nodes up to 85%, which leaves space for snapshots.
- Returning copies vote again at once, and fetch only the changed blocks. With three racks, that also holds after the rebuild.
  A host that is 60 s behind its rack is rebuilt.

A group with voters in three racks acknowledges a write only once it is durable in two. With exactly three racks, its
spare shares one with a voter, so a write waits while the devices of both other voters stall.

Nodes check their links with pings. Above 17 nodes, each pings only about five assigned peers and those
to which it has recently sent a request. `status` then learns of a broken link between
two other nodes once a request uses it. It always learns of a node that no peer reaches. `node ok-to-stop`, a forced removal, a move and an eviction
each probe the links that they depend on.
