# `format` failed under udev, and did not name a store or a sector size

## How it showed

`format` called a device "mounted or in use" while udev probed it. It called a node's store "data". On
sectors of 8 KiB it printed only `Invalid argument`, after `--erase` had destroyed the contents.

## Fix

It waits up to 5 s for the lock. It decodes both superblocks and prints the `store_id`. It checks the
logical sector size before it erases, and so does a node when it opens its device.

## Not fixed

`mkfs.xfs` still overwrites the store of a stopped node without `-f`, because libblkid does not know the
magic. A running node holds `O_EXCL`. The blocks after each superblock are unused, and could hold the
signature of another format, such as swap or an LVM label. That was rejected without a trial: `lsblk` would
misname the device, and that format's tools could activate it and write to it. The fix is a prober in libblkid.
[bug-mkfs-overwrites-store.md](bug-mkfs-overwrites-store.md) has a later fix without one.

## Test

The `test_format_*` tests of `tests/e2e/test_devices.py`. `test_store_has_a_signature_that_stops_mkfs` was an expected failure.
