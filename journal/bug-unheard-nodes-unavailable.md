# A serving volume was `unavailable` while the manager heard no node

## Who found it

The simulator.

## How it showed

All nodes were cut off from the manager, but not from the gateway. `status` said `unavailable`, although I/O continued.

## Cause

An unheard node counted as running only if another node relayed its heartbeats or reached it.

## Fix

If the manager hears none of a node's observers, the pings of up to eight gateways decide. The link between two such
nodes counts as working, because the gateway reports the requests that stall.

## Test

`VolumeIsNotUnavailableWhileTheManagerHearsNoNode` and `test_serving_volume_is_not_reported_as_unavailable`.

## Cost

When all nodes stop, `unavailable` can follow `degraded` by up to 2 s.
