# Two old disks make a live volume count as deleted

## Who found it

An independent tester (a model) of [the fix](bug-deleted-peer-blocks-opening.md) for deleted volumes after a
restore.

## How it showed

After a manager restart, two nodes started on images that predated a volume, and the third some seconds later.
The leader detached the volume, so its guest got `EIO` instead of waiting.

## Cause

`is_volume_missing()` allows one silent node, and takes two stores without the group for evidence of a
deletion, also if they are rolled back.

## Fix

The first attempt required that no copy reports. That covered only a third node which is running, and let one
stale copy keep a deleted volume attached.

The node's record now has the last start at which its store was older than its recorded mark. A missing member
is evidence only if it was assigned in that start or a later one. The record keeps this across restarts of the
node and the manager. One stale copy is allowed again.

That alone failed a test in which the manager died before it had saved the marks, which it does every 3 s. So
an export that its gateway has opened also counts as evidence that the volume exists.

## Test

`WrongDiskTest.VolumeStaysAttachedIfItsOnlyCopyStartsLate` and `RestoreStaleCopyTest`.

## Cost

One field in the node's record. A node of 0.2.0 registers without a mark, so each of its restarts counts as a
rollback, and a deleted volume can then stay attached until `volume detach --force`. A rollback is not recorded
while a manager of 0.2.0 leads, or if it is [within the last recorded mark](bug-undetected-rollback.md). The
volume is then still detached if its gateway has restarted too.
A deleted volume stays attached if its gateway was cut off from the deletion until the restore.
