# A stalled joint configuration blocked the writes of other groups

**Found by** a code review, and shown on real processes by an independent tester (a model) of the core.

## How it showed

Of four hosts, C falls silent, and D 150 ms later. The manager starts to replace C by B in the groups {A, C, D}, whose
joint configurations then cannot commit. Groups with complete copies on A and B accepted no write until C or D returned.

## Cause

A primary charged its uncommitted data to every backup until the commit, and all primaries of a node share one credit
for each peer. The stalled groups used up A's credit for B, although B had stored all their entries. Outside a joint
configuration, a backup's acknowledgement commits the entry, so the case does not arise.

## Fix

In a joint configuration, a backup that has acknowledged the whole log is no longer charged for it. The credit bounds
the entries that wait for a peer's reserve, and none waits for this one. The stalled group's data stays bounded, because
it also needs credit for a majority of the outgoing voters.

## Test

`SpaceCreditTest.StalledJointConfigurationChargesOnlyVotersThatLackItsWrites` failed before the fix.

## Cost

None.
