# A rack's outage is one event

## Problem

One of three racks is not over a third of the hosts, so each of its nodes was rebuilt like a single dead host, into the two other racks. Its
copies were deleted when it returned, and moved back at 32 a second in the whole cluster. Meanwhile the next rack's outage stalled the volumes with `health` ok, and
the full racks refused writes, because nothing was evictable any more.

## Policies

T is the outage, R the time to copy a rack's data, and C the time to copy what changed. The table is by reasoning; only the first and the last policy were built.

| Policy | New writes have two voters for | Old data has two copies for | One more rack stalls a group for |
| --- | --- | --- | --- |
| Rebuild at once, and discard (0.2.1) | 1 s | min(T, R) | T + 30 s + R, or hours at 32 groups a second |
| Do nothing until a timeout | T | T | T |
| Third voter at once, and never fill | 1 s | T, without a bound | T |
| **Third voter at once, fill after `rack_timeout`, keep the old copies** | 1 s | min(T, 10 min + R) | T, and C more until the third copy is complete |

On six nodes with 2,048 groups, no group shared a rack 60 s after a pause of 10 s, and the second rack's outage stalled nothing. After a rebuilt rack's return at 60% use, 0.2.1 refused writes for 26 s.

## Details

- A rack of one host is a host, and is rebuilt at once.
- The absent voter stays a retired member while it is the only way to a third rack. That needs no new field, and survives a failover. A group with a
  retired member cannot move, so a drain or a working third rack ends the wait. The first version lost the members at a failover, while their nodes had not timed out yet.
- A complete substitute hands its vote back as a move, so the returned copy is [verified](copy-health.md) first.
- That substitute is evictable while the original catches up. If the rack fails again, it records the node's new `start_count`, or it would never be evictable again.
- The fill deferral is a lease that the sweep renews. At 400,000 unsettled groups a sweep takes 12 s, so the lease grows with their number.
- Each node counts its voters that share a rack. The balancer serves all such nodes in each tick, instead of one node of the cluster, and its budget grows with the nodes. Not measured at fleet size.
- With three racks, the spare shares one with a voter. Those two [secure no write](bug-write-secured-in-one-rack.md).
