# A node with few copies led no group

Found by the simulator's `GrayConditionTest`, in four of ten seeds.

A slow node lost all but one of its copies and recovered. It never became a primary again.

## Cause

The balancer allowed no transfer that left the target with a higher fraction of primaries than the source. With one
or two copies, a first primary always does.

## Fix

A node that leads no group may take one from a node that keeps at least one. No balancing transfer takes a node's
last primary, so transfers still end.

## Test

`GrayConditionTest.NodeIsNamedAndLeadsNoGroupUntilItIsMeasuredToBeHealthy/PacketSize`, whose assertion is
unconditional again.

## Cost

At most one more transfer for each such node.
