# A waiting attach or detach of a snapshot undid a later request

## Who found it

An independent tester (a model) of clients.

## How it showed

`volume attach db@s` waited for a restarting gateway. `volume detach db@s --force` and `gateway fence` then
succeeded, and the gateway still got the export. A detach that waited for a gateway's report likewise removed
a later attach.

## Cause

Only volumes had [pending changes](bug-abandoned-attach.md) that a later request cancels.

## Fix

A pending change names its snapshot. The opposite request for that snapshot, or a fence of the gateway,
cancels it. Requests for the volume itself do not.

## Test

`PendingChangeTest.DetachOrFenceCancelsTheAttachOfASnapshot` and `AttachCancelsTheDetachOfASnapshot` fail
without it.

## Cost

None.
