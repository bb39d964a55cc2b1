# A gateway's fence trusted a renewal from the backup

## Who found it

A code review of [the precaution](bug-reissued-grant.md) for gateways that last registered under 0.2.0.

## How it showed

A backup had a pending renewal, and a lost migration had then given a silent gateway the next grant. `gateway
fence` waited for that renewal and succeeded, with the gateway unfenced.

## Cause

Any pending renewal counted as the precaution.

## Fix

Only one above the inherited grant does.

## Test

`FenceAfterAnUpgradeExceedsTheSuccessorOfAnInheritedRenewal`.

## Cost

One more renewal.
