# `status` projected a rebuild that the reservation refused

## Who found it

An independent tester (a model) of the fix in
[bug-checkpoint-log-exhausted.md](bug-checkpoint-log-exhausted.md).

## How it showed

On 256 MiB nodes with 320 snapshots of 400 groups, `used_fraction_after_failure` was 0.07. After a failure,
130 groups found no host with space.

## Cause

Placement counted the metadata that snapshots reserve, and the projection did not.

## Fix

The projection counts it too, so the warning and its alert precede the failure. The rebuild still waits for
deletions or another host, as it does for lack of any other space.

## Test

`MetadataRebuildTest.StatusWarnsBeforeTheReservationStopsARebuild`.

## Cost

None.
