# A clone's copy never left a node that could not fetch

## Who found it

An independent tester (a model) of the core.

## How it showed

One node could not open connections. `volume wait` never returned, and the origin snapshot could not be deleted.

## Cause

The manager watched only the fills of voters with gaps, and a member that copies its origin has none.

## Fix

Such a node now has a [fault](bug-outgoing-connections.md). If it only fails to reach the origin, its member reports
that its last fetch from each of the origin's members has failed. It is replaced after `member_timeout`, if another
voter has finished and the origin is readable.

The first attempt used the node's rebuild rate, as for a fill. That omits the copies of clones, so it would have
replaced members that only wait in the queue.

## Test

`CloneLeavesANodeThatCannotFetchFromItsOrigin` and `test_clone_leaves_a_node_that_cannot_open_connections`.

## Cost

None.
