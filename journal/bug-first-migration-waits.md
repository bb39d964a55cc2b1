# The first migration after an upgrade waits for a paused source

## Who found it

An independent tester (a model) of migrations.

## How it showed

The source paused just before a volume's first `volume migrate` under 0.2.1. The command failed after 20 s,
and `gateway fence` then detached the volume.

## Cause

That migration begins with a renewal against [lost grants](bug-reissued-grant.md) while the source still
counts as up, and a pending renewal would take the standby's grant.

## Fix

None has been tried. The renewal stays, because without it two gateways can hold one grant.

## Test

`RestoreGrantTest.FirstMigrationAfterAnUpgradeLeavesASourceThatHasJustPaused` is an expected failure.

## Cost

None yet.
