# Three hosts got no space warning for the loss of a device

## Who found it

An independent tester (a model) of earlier leads.

## How it showed

Three hosts with two nodes each were 58% full. One node died, its sibling filled to 94%, and snapshots were refused.

## Cause

The warning considered only the loss of a host or rack, which starts no rebuild with three hosts.

## Fix

With exactly three hosts, it compares a third of the data with each host's capacity without its largest node.

## Test

`test_status_warns_that_a_dead_device_would_fill_its_sibling`.

## Cost

Three hosts with two equal devices each get the warning from 43% on.
