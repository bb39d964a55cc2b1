# A test expects every node at 100% of its memory limit

## Who found it

The CI.

## How it showed

`test_memory_budget_refuses_writes_until_the_volume_is_deleted` failed once. The snapshot was refused, but the
error said `99% full (memory)`.

## Cause

The error names the first voter above 90%, which need not be the full one. The figure also includes measured
resident memory, which varies.

## Fix

The test requires the percentage that `status` has for the named node, within the limits for snapshots and for
all growth.

## Test

That test.

## Cost

None.
