# `node remove` refused the rebuilt nodes of a dead host

## Who found it

An independent tester (a model) of earlier leads.

## How it showed

A host with three nodes died, and the leader changed. The command demanded `--force`, and blamed a catalog restore.

## Cause

Three unregistered nodes can hold a volume that a restored catalog lacks, but only if they are on three hosts. The check
counted nodes.

## Fix

It counts their hosts.

## Test

`test_rebuilt_nodes_of_a_dead_host_are_removed_after_a_manager_restart`.

## Cost

None.
