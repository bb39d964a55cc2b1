# A revert stalled on its primary

## Who found it

Independent testers (models) of device faults and of the core.

## How it showed

One read of a primary did not complete, or the primary lost its peers but reached the manager. The volume stayed
`reverting`, and so offline, although two other copies were intact.

## Cause

Only a client's request causes a takeover, and a revert has no client. The manager sends a barrier only to a group
without a reported primary.

## Fix

If a group's revert cursor has not advanced for 4 s, the manager hands the group to the next complete voter, and to the
other if that fails. A barrier would not do: a primary with a stuck read commits it. The cursor is reported in steps of
16 MiB, so a slow revert looks alike. The timeout therefore doubles at each handoff, up to 256 s.

## Test

The two revert cases of `StalledOperationTest`.

## Cost

A group whose revert is slow or paused has an election at each timeout: six in the first 252 s.
