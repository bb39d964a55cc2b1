# Before finalization, a resent entry removes its intact successors

## Who found it

A code review (by a model) of the fix for [unreadable copies](bug-unreadable-copies.md).

## How it showed

Only in a unit test, at cluster version 1. A and B acknowledge two writes. After a power loss the first is corrupt on B, and A
resends it. The power fails again before A has resent the second, which is then corrupt on A. Reads return older data.

## Cause

At that version, `ReplicaLog` removes all suspended entries in order to append the first again. After its next start, B has a
damaged position without entries. That also describes a tear that 0.1.0 has removed, so B does not report the position, and A's floor falls.

## Fix

The member appends the intact successors again, which gives the log that version 2 has.

It still removes those from a second unreadable entry on, and an install removes entries at any version. So missing entries now count as
a tear only in a store that an older release opened last. The journal's generation keeps that verdict across restarts, as for an unreadable entry.

## Test

`RemovedSuspendedEntryTest` has a test that fails without each part. The test of tears that 0.1.0 has removed now converts its stores to that release.

## Cost

A write that is removed on one holder and corrupt on the other makes the group wait for `upgrade finalize`, and then gives `EIO`.
