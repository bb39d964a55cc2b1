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

None has been tried. Version 2 replaces the one entry in place, so `upgrade finalize` ends the exposure.

## Test

`RemovedSuspendedEntryTest` has the expected failure, and passes at version 2.

## Cost

None.
