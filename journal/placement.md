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

## Primaries

Gateways move primaries away from a node that stalls, and a prompt balancer would move them back.
So it moves one a second, only to a node that leads under half of its share and has been neither late
nor slow for 30 s.

## Not done

Members do not move off a node that fills, or onto a node that joins.
