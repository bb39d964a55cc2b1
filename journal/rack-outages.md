# A rack's outage is one event

## Problem

One of three racks is not over a third of the hosts, so each of its nodes was rebuilt like a single dead host, into the two other racks. Its
copies were deleted when it returned, and moved back at 32 a second in the whole cluster. Meanwhile the next rack's outage stalled the volumes with `health` ok, and
the full racks refused writes, because nothing was evictable any more.

## Policies

T is the outage, R the time to copy a rack's data, and C the time to copy what changed. This table is by reasoning, and the next is measured.

| Policy | New writes have two voters for | Old data has two copies for | One more rack stalls a group for |
| --- | --- | --- | --- |
| Rebuild at once, and discard (0.2.1) | 1 s | min(T, R) | T + 30 s + R, or hours at 32 groups a second |
| Do nothing until a timeout | T | T | T |
| Third voter at once, and never fill | 1 s | T, without a bound | T |
| **Third voter at once, fill after `rack_timeout`, keep the old copies** | 1 s | min(T, 10 min + R) | T, and C more until the third copy is complete |

On six nodes with 2,048 groups, no group shared a rack 60 s after a pause of 10 s, and the second rack's outage stalled nothing. After a rebuilt rack's return at 60% use, 0.2.1 refused writes for 26 s.

## Measured at 400 hosts

`bench control-plane --three-racks` at `24126ca`: 96,000 groups, and 133 hosts away for 60 s. One run each, all three at once on an idle 32-core machine.
The first three figures are means over the groups. Emulated fills take no time, so the second policy lacks R, which is hours for real data.

| Policy | Two voters, s | Two complete copies, s | Two racks, s | From the return until every group has three racks, s | Copies discarded |
| --- | --- | --- | --- | --- | --- |
| Do nothing (`node_timeout=10m`) | 60.7 | 60.7 | 60.7 | 1.1 | 0 |
| Rebuild at once, and keep the old copies (`rack_timeout=1s`) | 15.2 | 15.2 | 70.2 | 21.2 | 0 |
| **The default** | 15.2 | 66.9 | 66.9 | 14.5 | 0 |

The default buys 45 s with a third voter for 6 s more with two racks. "At once" is 15 s on average at this size, not the 1 s that the first table assumes. Doing nothing is not free either:
in the simulator, 4 of 11 hosts without substitutes gave a write p99 of 6.0 ms, six times idle.

The measurement found three bugs. The first two showed with an `-O1` build on a saturated machine, where the manager was about half as fast.

- **44,863 of the 96,000 returned copies were discarded**, with `health` ok. The verification of each timed out while the group waited in the manager's own queue. A link whose answer was too old now
  gets its next probe without another visit, which left 350. The timeout now also grows with the number of unsettled groups.
- Changes of voters precede the sweep that renews the fill deferrals, so 26,000 fills started during the outage. The lease now allows 1 ms for each unsettled group.
- The largest of three racks has over a third of the hosts, here 134. It counted as a mass failure and got no substitutes, and under overload so did a rack of 133. A silent rack now raises the limit to 40%,
  and the scenario stops the largest rack.

## Details

- A rack of one host is a host, and is rebuilt at once.
- The absent voter stays a retired member while it is the only way to a third rack. That needs no new field, and survives a failover. A group with a
  retired member cannot move, so a drain or a working third rack ends the wait. The first version lost the members at a failover, while their nodes had not timed out yet.
- A complete substitute hands its vote back as a move, so the returned copy is [verified](copy-health.md) first.
- That substitute is evictable while the original catches up. If the rack fails again, it records the node's new `start_count`, or it would never be evictable again.
- Each node counts its voters that share a rack. The balancer serves all such nodes in each tick, instead of one node of the cluster, and its budget grows with the nodes. Not measured at fleet size.
- With three racks, the spare shares one with a voter. Those two [secure no write](bug-write-secured-in-one-rack.md).
