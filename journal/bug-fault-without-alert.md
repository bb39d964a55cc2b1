# A node's fault raised no alert

## Who found it

An independent tester (a model) of a customer's procedures.

## How it showed

A node was `unreachable` for 20 minutes. Its copies were rebuilt, and no alert fired.

## Cause

`SteadydiskNodeDown` tests the node's state, which stays `up`.

## Fix

The alert `SteadydiskNodeFault`.

## Test

`test_faulty_node_raises_an_alert`.

## Cost

None.
