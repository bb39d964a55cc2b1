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

No member of 0.3.0 runs at cluster version 1. An install caused the same loss at version 2, which [is fixed](suspended-tail.md#rule-1-an-install-keeps-matching-successors).
The rest of this file describes an earlier attempt for version 1. Commit `d5b44dc` has the following fix, and `2a84985` the tests. They were removed, because the fix changes a
recovery rule, and had neither a model nor a complete independent reading.

The member appends the intact successors again, which gives the log that version 2 has.

It still removes those from a second unreadable entry on, so a third corruption gives older data. An install also removes the entries above its state.

An attempt counted missing entries as a tear only in a store that an older release opened last, and the group then waited instead. It kept that verdict
across restarts in the generation's bit for torn entries. A later write at that position then counted as torn too, which `TornWriteTest` forbids,
since that can give older data. Without the bit, two tears of 0.1.0 and a second restart would stall a group for ever. It needs a stored bit of its own, which has not been tried.

## Test

`RemovedSuspendedEntryTest` fails without the fix, and has the third corruption as an expected failure.

## Cost

The successors are written a second time.
