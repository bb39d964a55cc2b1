# Copies counted on a node that could not open connections, or behind a broken idle link

## Who found it

A review of the documents (by a model), and the simulator for the changes of leader.

## How it showed

A firewall dropped one node's outgoing connections, or the link between two voters broke. `status` stayed `ok`, although
the failure of a third node would stall writes. Above 17 nodes, no node even tested such a link.

After a change of leader, or the return of a node with a blocked port, `status` counted that node for 3 s more, and
omitted its groups from `single_copy_group_count`. In seed 9066 with `upgrade` and `partial_failures`, a hung disk had
kept the node from registering with the new leader, and it counted as soon as the disk resumed.

## Cause

Only the verdict `unreachable` took a copy out of the count for a network fault. It considers incoming connections only,
and waits for reports from after the node's last absence, because it starts a rebuild.

## Fix

A node has the fault `cannot_connect` if it reaches none of its probe targets, while two of them answer other nodes, and
it answers one itself. The ring gave some nodes of a host no target, so each now has at least two.

`status` uses the link reports directly, and starts no rebuild. A group is degraded while one working voter reports
another as unreachable. A voter that all other running voters report is no copy for `single_copy_group_count`. A link
that has carried an acknowledgement in the last 3 s is not unreachable, so a ping that waits in a saturated queue shows
nothing.

Above 17 nodes, each node pings the other voters of its groups in turn, one a second, or up to three in a cluster below
33 nodes. One that does not answer stays monitored. Pinging them all the time would restore the [mesh](ping-mesh.md).

The first version let any voter that did not list the node as unreachable refute the others. Seed 9066 still failed,
because that voter had just restarted. Only an answer refutes them now.

## Test

`IdleLinkTest`, `BlockedPortTest`, `ReturnedNodeWithABlockedPortIsNoCopy`,
`EachNodeOfAHostShowsWhetherItCanOpenConnections` and `test_status_reports_a_node_that_cannot_open_connections`. Seed
43009208 belongs to an older commit, and was not replayed.

## Cost

Above 17 nodes, about one handshake a second on each node that has idle links. At 400 nodes, a broken idle link can take
minutes to show in `status`. `ok-to-stop` probes it at once. `ok` follows a healed link up to a second later.
