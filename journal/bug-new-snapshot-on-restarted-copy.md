# A new snapshot was unreadable on its only copy after a restart

## Who found it

An independent tester (a model) of disaster recovery.

## How it showed

All three nodes were killed just after `snapshot create`, and one returned. Reads of the snapshot waited for ever.

## Cause

The record that applies an entry is written lazily, up to 200 ms later. After the restart the snapshot's entry was
again an unapplied one, and no peer could confirm its commit.

## Fix

The record that applies a `SnapshotUpdate` is written at once. The commit notice of such an entry already leaves at once.

Serving an unapplied snapshot would be wrong: a deposed primary can have logged it without later acknowledged writes. So a
copy that stops within one message and one journal write of the commit still lacks the snapshot, as a lagging copy does.

## Test

`SnapshotSurvivorTest`.

## Cost

A journal write that followed a snapshot within 200 ms now follows it at once, so it is shared with fewer others.
