# `node ok-to-stop` relied on copies that could not reach each other

## Who found it

An independent tester (a model) of membership changes.

## How it showed

One node's port was blocked while it still reached the manager. `ok-to-stop` of a second node succeeded, and
its stop stalled the volume.

## Cause

`survives_stop` counted complete copies, and ignored the link reports that `status` uses.

## Fix

It calls `has_connected_quorum` with the remaining voters and the gateway.

## Test

The two `StopIsRefused` tests of `CopyCountTest`.

## Cost

None.
