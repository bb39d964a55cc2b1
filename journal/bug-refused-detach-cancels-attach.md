# A refused detach cancels a waiting attach

## Who found it

An independent tester (a model) of clients.

## How it showed

`volume detach a b` was refused because `b` was in use. A waiting attach of `a` nevertheless failed as
cancelled, and had to be repeated.

## Cause

A request cancels the opposite [pending changes](bug-abandoned-attach.md) when it is admitted, before its
gateways have answered.

## Fix

None has been tried. The attach would have to wait for the detach's outcome. A cancellation at the end of the
detach alone would let the attach outlast a successful detach.

## Test

`PendingChangeTest.RefusedDetachCancelsNoAttach` is an expected failure.

## Cost

None yet.
