# A device that failed every read counted as a copy

## Who found it

An independent tester (a model) of device faults.

## How it showed

Every read of one device failed, and its writes succeeded. After 45 s of repairs `health` was ok, and `node
ok-to-stop` of a second node succeeded. A write during that stop was lost with the third node's disk. A revert
whose primary was on that device never ended.

## Cause

A repair counted as done once its write had succeeded. Nothing read it back.

## Fix

`ReadBackCheck`. After any unreadable slot the store reads new data writes back, one at a time, until one is
intact. Failures of 32 different slots in a row over at least 3 s fail the store, as a write error does. The copies then
stop voting, count nowhere, and are rebuilt.

The first version counted 16 samples. A tester of the fix then failed a store with four bad slots, which a
guest's overwrites kept reusing. The second sampled the first slot of each write. Once repairs wrote whole
runs, those slots repeated, and the store never failed; it now samples a slot that has not failed yet.

The third let an overwrite reuse the slot during a slow read, and counted the newer data as a failure. With
one corrupt block and hot overwrites, a tester (a model) thus stopped two healthy stores. Such a sample is now ignored.

A threshold on failed reads alone would also end a store with a large corrupt region, which repairs cure. A
mark that only the manager honors would leave the device in the write quorum. Reading back one write a second
at all times would find such a device sooner on a backup, but the scrub reads continuously, and its first
failure starts the check.

## Test

`UnreadableDeviceTest`. `tests/faults/test_device_faults.py` has the stop and the revert.

## Cost

None while all reads succeed. A device whose reads fail for over 3 s under writes now needs a restart of its
node, where it used to recover by itself. [A probe](bug-idle-device-fault.md) covers `ok-to-stop` until then.
