# A rebuild never left a target that could not fetch

## Who found it

An independent tester (a model) of the core.

## How it showed

A firewall dropped the outgoing connections of one node to its peers. All replacements went to that node, none
completed, and `status` said that they were being rebuilt.

## Cause

The replacements acknowledged new writes on their primaries' connections, so they counted as voting. Nothing watched a fill.

## Fix

An incomplete voter is replaced if its fill is not deferred, another voter is complete, and its node has received no
rebuild data for `member_timeout`. The signal is the node's, because one fill can wait in a queue for minutes. The
balancers avoid that node for five such timeouts. The source may be at fault instead, so a group with four retired members
replaces no more. An incomplete retired member does not return for such a voter, or two bad nodes would alternate.

## Test

`StalledFillTest`, and `tests/faults/test_peer_partitions.py`.

## Cost

A rebuild can still choose such a node first, and then takes `member_timeout` longer.
