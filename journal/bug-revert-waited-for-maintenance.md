# A revert waited for the end of a maintenance

## Who found it

An independent tester (a model) of the core.

## How it showed

A node was stopped for maintenance, and a takeover made its stand-in the primary. A revert then kept its
volume offline until the node returned.

## Cause

Only a primary without gaps runs a revert, and the manager kept deferring the stand-in's fill.

## Fix

No fill is deferred in a volume that reverts. A primary that has no space to finish its fill still delays the
revert.

## Test

`MembershipSafetyTest.RevertEndsTheDeferralOfAFill`.

## Cost

Such a revert first copies the groups to the stand-ins.
