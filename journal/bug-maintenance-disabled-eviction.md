# Stand-in members were not evicted during maintenance

## Who found it

An independent tester (a model) of membership changes.

## How it showed

A node of a cluster that was 75% full stopped in maintenance. Guests overwrote their data, which filled the
stand-ins, and then got `ENOSPC`. Without maintenance they did not.

## Cause

The evictor did not count a node in maintenance as missing, although its stand-ins store every new write.

## Fix

It does now. The vacancy has the id of the absent copy, which votes again when the node returns.

## Test

`EvictionTest.ProceedsWhileTheFailedNodeIsInMaintenance`.

## Cost

On a nearly full cluster, new writes can have two copies during a maintenance, where they were refused before.
