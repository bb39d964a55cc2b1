# A copying clone failed a read for an origin block that it had overwritten

## Who found it

An independent tester (a model) of the clients.

## How it showed

One block of a snapshot had no intact copy. Its clone, whose copy had paused, overwrote that block. A read of the block
and its uncopied neighbor got `EIO`, although each read correctly alone. While the origin's block awaited a repair, the read waited.

## Cause

If any block of a read was uncopied, the gateway read the whole range from the origin, and passed on its error.

## Fix

The gateway reads each run of uncopied blocks from the origin, and nothing else. Splitting the read only after
`EIO` would have left the wait for a repair.

## Test

`LostBlockTest.CopyingCloneDoesNotReadAnOverwrittenBlockFromItsOrigin`.

## Cost

A read of a fragmented range sends up to 16 requests to the origin instead of one, for fewer bytes.
