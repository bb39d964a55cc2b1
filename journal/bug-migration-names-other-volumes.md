# A timed-out migration named other tenants' volumes

## Who found it

A code review of [the same mistake](bug-gateway-minor.md) in `volume attach`.

## How it showed

The error quoted every alarm of the destination's gateway.

## Cause

Only the attach filtered them.

## Fix

Both use `list_gateway_alarms`.

## Test

`GatewayAlarmTest`.

## Cost

None.
