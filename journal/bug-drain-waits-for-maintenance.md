# A drain waited for the maintenance of a dead node

## Who found it

An independent tester (a model) of node operations.

## How it showed

A node did not return from its maintenance. `node drain` then moved nothing for up to 24 h, while `status`
reported a rebuild and no longer showed the maintenance.

## Cause

A maintenance defers the rebuild of its node, and a drain kept it.

## Fix

A drain ends the maintenance. `status` names each node that is down in maintenance.

## Test

`DrainEndsTheMaintenanceOfANodeThatHasNotReturned`.

## Cost

None. A maintenance that begins after the drain still defers it.
