# Hosts with several devices

## Problem

Each device has its own node. With 125 hosts of eight, unrestricted placement lets a node share groups with all 992 nodes of the other hosts. Each peer costs
connections, TLS state and probes, and its state is rarely in a cache.

`steadydisk_cost_benchmark` at `45be512` gave a primary's cost for one write, at 5,000 a second with TLS. Other cores were busy. Each figure is the median of three rounds, and
the count applies to emulated nodes and gateways alike.

| Peers | 50 | 125 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| Work, µs | 62 | 78 | 93 | 86 |
| The minimal program's | 41 | 49 | 49 | 50 |
| Sends | 3.12 | 3.25 | 3.62 | 3.78 |

So 125 peers instead of 1,000 save 14% of the sends, and 9% of the work, which is near the noise. Both are upper bounds, since placement does not lower the number of gateways.
We had expected much more: requests have already stopped sharing packets at 125 peers.

## Options

| Option | Verdict |
| --- | --- |
| Unrestricted | 992 peers. A device's rebuild is as wide as a host's. |
| A group's members have the same index within their hosts | 124 peers. But with six hosts a device has five sources instead of 40, and with three no target. |
| Sets by node id | Not built. A set's racks would have random capacities. |
| The same index, in sets of at least 120 nodes | Chosen |

A host's nodes are divided evenly among as many sets as leave each 120 nodes. A cluster below 240 nodes thus has one set. Sets are intervals of a host's nodes,
so a host with one device belongs to all. Racks, health and space precede the set. Balancing stays within it below 80% full, or one replaced device would get every node as a peer.

A lost host is still rebuilt by the whole cluster. A lost device is rebuilt by its set, which has a node on every host. That is the width of a cluster with one device in each host,
and narrower than before: [the model](placement.md#rebuild-width) gives 4 TB 5 to 23 minutes at widths of 157 to 89, and 2 to 6 at 390. No rule avoids that, because a node's sources are its peers.

The sets are derived from node ids and not stored. Replacing a device therefore shifts its host's later nodes to the next set, and they then have peers in two.
Spares ignore the sets, since a primary already uses only about eight nodes for them. Existing groups do not move for their set.

## Eight cores for 50,000 IOPS

At 125 peers and 6,250 requests a second, the work was 78 µs for a primary, 33 for a backup, 20 for a reader and 15 for a confirmer. With half writes that is
90 µs for a request, or by calculation 0.56 of each node's core, against a target of half the peak. No host with eight devices has run at that load.
