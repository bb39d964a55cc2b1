# One hung device blocked the creation of groups

## Who found it

An independent tester (a model) of the core.

## How it showed

With one of five devices hung, `volume create` timed out and a resize never ended.

## Cause

A new group waits for the reports of all its members, which wait for the device. It was placed again only if a node was down.

## Fix

An unused group is also placed again, without such nodes, if it waits for a node whose device delay is a second or more, or for one
single member for `member_timeout`. If no other hosts exist, it keeps waiting.

## Test

`StalledOperationTest.CreationAndResizeEndAlthoughOneDeviceHangs`.

## Cost

None.
