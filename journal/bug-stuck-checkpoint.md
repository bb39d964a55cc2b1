# One stuck background command stalled a primary's groups

## Who found it

Independent testers (models) of the block store and of device faults.

## How it showed

One checkpoint, superblock or write-back command did not complete. The journal filled, and writes waited for as long as
the command did, although two voters were healthy.

## Cause

The reported device delay covered only foreground operations in flight. A batch that waits for journal space has none, so
the node looked fast. It answered "busy", which the gateways take for overload.

## Fix

The delay includes the time for which the next batch has been waiting. The rules for a hung device then apply.

Counting the age of every background command was rejected: a slow checkpoint that blocks nothing is no reason to move primaries.

## Test

`StuckOperationTest` in `src/store`.

## Cost

None.
