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

The renewal starts only once the source has sent a message after the request's arrival. A paused source
times out instead, and the migration then takes the existing path for a source that is down: the destination
renews after the handover. A finalized cluster whose catalog was never restored needs no renewal.

Abandoning a pending renewal was rejected. The standby's grant would then be over one margin above the
committed one, where a restored catalog does not recognize it as lost.

A source that stops during the renewal itself still fails the migration.

A later attempt also skipped the renewal if the source reported that it reaches no quorum of some group. A
migration 10 s after the partition then started, but one at its beginning still failed, since that report
takes 3 s. It was undone: it gives up the protection against a lost grant for a guest whose I/O is stalled,
and which therefore needs `gateway fence` anyway.

## Test

`UnfinalizedRestoreGrantTest.FirstMigrationAfterAnUpgradeLeavesASourceThatHasJustPaused`.
`FirstMigrationAfterAnUpgradeLeavesASourceThatCannotRenew` is an expected failure.

## Cost

That migration waits for one heartbeat, or for the source's timeout.
