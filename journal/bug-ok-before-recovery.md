# `status` was `ok` before a restarted copy had caught up

## Who found it

An independent tester (a model) of earlier leads.

## How it showed

A power loss damaged one journal. A second one at the first `ok`, with one host missing, made volumes wait for that
host.

## Cause

A member reported itself as complete once it had a vote floor. Its restart record stays until its log has durably
reached that floor, and until then another restart finds it damaged again.

## Fix

The member reports `is_recovering` while it has that record, and counts like a [delayed
copy](bug-delayed-copy-counted.md).

## Test

`RestartedCopyCountsOnlyOnceItHasCaughtUp` and `test_status_is_ok_only_after_a_damaged_journal_is_repaired`.

## Cost

`ok` follows a restart up to about a second later, and a member can send one more report.
