# A moving group was not degraded while new writes had two copies

## Who found it

An independent tester (a model) of membership changes.

## How it showed

The target of a move reached the manager but no other node. `status` reported `health` ok and no degraded
group, and the loss of two disks took a write.

## Cause

`is_moving` counted the retired original as the third copy, but it stores no write once the change of voters
has committed.

## Fix

From then on the target must be voting and not lagging.

## Test

`CopyCountTest.MoveToATargetThatStoresNoWritesIsDegraded`.

## Cost

None.
