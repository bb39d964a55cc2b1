# `health` and `ok-to-stop` relied on an idle device that hung or could not read

## Who found it

An independent tester (a model) of device faults, and a code review of the [first
fix](bug-unreadable-device.md).

## How it showed

With no request in flight, `health` stayed `ok` although all three devices of a volume hung. `node ok-to-stop`
counted a device that failed every read until 32 writes had been read back, which an idle node never reaches.

## Cause

Only requests and the weekly scrub used a device.

## Fix

`DeviceProbe` reads a superblock once a second, and the other copy if that fails. A node reports its device as
unreadable if both have failed, or if no read has succeeded for 3 s. Any successful read ends that. The node
then degrades `health`, is no copy for `ok-to-stop`, and is no complete copy for `no_complete_copy`.

Such a node also writes a journal record, which shows whether its writes hang too. A group with fewer than two
working devices, the spare's included, then has no quorum. Writing at all times would fill an idle store's journal.

A tester (a model) of the first version made the reads of one superblock hang. The whole device was reported, and
the probes accumulated. The probe now prefers the copy with fewer reads in flight, and allows each eight.

## Test

`IdleDeviceTest` and `ProbeAvoidsASuperblockWhoseReadsHang`.

## Cost

One read of 4 KiB a second on each device. Detection takes up to 1 s for errors, and 4 s for a hang.
