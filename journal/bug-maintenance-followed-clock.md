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
those, unless an older release has led since, which the leader record's `order_epoch` shows. It then has only
the wall clock.

The first version checked only whether an older release had changed the end. A tester (a model) showed that the
time under such a leader was then added to the maintenance.

## Test

`MaintenanceTest` and `OlderLeaderMaintenanceTest`.

## Cost

Time without a leader prolongs a maintenance, as does each failover by up to 3 s.
