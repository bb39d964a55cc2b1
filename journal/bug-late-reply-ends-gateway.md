# A late reply to a removed volume ended the gateway

## Who found it

The simulator (seed 501405 at `033c835`).

## How it showed

At the end of a consistency group's migration, the source's gateway aborted with `map::at`.

## Cause

A fenced volume queries its groups' epochs for the sake of its peers. The manager removed it meanwhile, and a
client kept its session alive. The reply listed the volume as starting again.

## Fix

A session lists its volume only while the table has a session for it.

## Test

`DroppedPeerTest`.

## Cost

None.
