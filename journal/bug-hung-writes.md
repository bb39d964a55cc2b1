# Copies counted on a device whose writes hung

## Who found it

An independent tester (a model) of operations.

## How it showed

Every write to one device had hung for 25 s, while its reads worked. `status` was `ok`, and one more failure stalled
idle volumes. Before `upgrade finalize`, `node ok-to-stop` approved that failure.

## Cause

`DeviceProbe` only read, so only a group that wrote noticed the device.

## Fix

The probe also writes an unused block of the superblock area, durably, unless a write of the store is in flight: a probe
that completed would hide a stuck journal. The heartbeat says for how long no durable write has completed. After 3 s
that is the fault `device`, if at least half of the node's observers are three times faster, and after 10 s in any case.
`ok-to-stop` accepts no such stall, whatever the peers do.

For a node of 0.3.0 or earlier, the manager takes the shorter of its device delay and the time since its journal last
advanced. That needs a write, so an older node that is wholly idle is still not noticed.

Rejected by reasoning: a journal record as the probe, which would make an idle store checkpoint, and expose its journal
to power losses at all times. A threshold on the device delay alone, which also matches overload.

## Test

`HungWritesTest`, `OlderNodeHasAFaultOnlyIfItsJournalStandsStillAndItsPeersAreFast`, and two tests in
`tests/faults/test_copy_health.py`. `UniformOverloadTest` and `BriefStallOfAllWritesIsNoFault` show that overload gets
no verdict.

## Cost

One durable write of 4 KiB a second on each device, or 350 MB a day. A write error now fails an idle store too.
