# A few dead disks, or one late node, stopped all rebuilds

## Who found it

An independent tester (a model) of membership changes.

## How it showed

One node on each of three hosts died, in a cluster of six hosts with four nodes each, and nothing was rebuilt.
After a power loss, a missing host was never rebuilt while another node paused for 0.5 s every 20 s.

## Cause

A host counted as silent if any of its nodes was. And each fall in the number of silent hosts counted as a
return, which extended the hold by 30 s.

## Fix

A mass failure needs over a third of the nodes, or all nodes of over a third of the hosts. Only the return of
a node that was silent at its peak extends it.

## Test

`MassFailureTest` in `src/manager`.

## Cost

None.
