# A clock offset ended a maintenance, or prolonged it

## Who found it

An independent tester (a model) of the control plane.

## How it showed

After a failover to a manager whose clock was 40 minutes ahead, a maintenance of 30 minutes ended at once, and
the node was rebuilt.

## Cause

The record had only the end, by the first leader's wall clock.

## Fix

The leader uses its monotonic clock, and saves the remaining seconds every 3 s. A new leader continues from
those, unless an older release has changed the end.

## Test

`MaintenanceTest`.

## Cost

Time without a leader, or under an older release, prolongs a maintenance, as does each failover by up to 3 s.
