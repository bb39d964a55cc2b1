# A node behind a slow link keeps degrading groups briefly

## Who found it

A run of the scenario tests with [other seeds](seed-sensitive-tests.md).

## How it showed

In about 1 of 100 seeds, a group was degraded for under a second, 25 s or more after the link had become slow.

## Cause

By reading: the manager replaces a copy on that node only once it lags, and moves the others after five minutes. A copy can begin to lag late.

## Fix

None has been tried.

## Test

`GrayTest.NoGroupIsDegradedOnceASlowNodeHasLostItsLaggingCopies` is an expected failure with other seeds than the default.

## Cost

None.
