# A dead host was never rebuilt while another of its rack kept restarting

## Who found it

An independent tester (a model).

## How it showed

Each restart of the rack's only other host made the rack silent, and the dead host's groups stayed degraded.

## Cause

Every outage of the rack started `rack_timeout` anew for all its nodes.

## Fix

Each node has its own timeout, from the first outage of its rack during its present absence.

## Test

`test_dead_host_is_rebuilt_while_another_of_its_rack_keeps_restarting`.

## Cost

None.
