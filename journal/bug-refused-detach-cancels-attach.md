# A refused detach cancels a waiting attach

## Who found it

An independent tester (a model) of clients.

## How it showed

`volume detach a b` was refused because `b` was in use. A waiting attach of `a` nevertheless failed as
cancelled, and had to be repeated.

## Cause

A request cancelled the opposite [pending changes](bug-abandoned-attach.md) when it was admitted, before its
gateways had answered.

## Fix

An unforced detach suspends the earlier attaches, and cancels them once all its gateways have agreed. They
continue if it is refused. A cancellation at the end of the detach alone would let the attach outlast a
successful detach. An abort of several volumes had the same fault, and now cancels a waiting migration only
after every destination has agreed.

## Test

`PendingChangeTest.RefusedDetachCancelsNoAttach` and `DetachOfSeveralVolumesCancelsAnAttachThatCouldProceedMeanwhile`.

## Cost

The attach can time out while the detach waits for a silent gateway.
