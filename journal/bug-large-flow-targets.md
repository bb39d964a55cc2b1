# A flow of large requests misses two speed targets

## Who found it

A run of the scenario tests with [other seeds](seed-sensitive-tests.md).

## How it showed

Some windows of 400 ms used under 90% of the link. In others, the small requests of another gateway exceeded their latency bound slightly.

## Cause

The flow periodically drains its queue, and the bound is the controller's equilibrium.

## Fix

[A shallower probe and a smaller share](base-load.md#other-changes).

## Test

`LargeWriteFairnessTest` asserts both targets in every window.

## Cost

None.
