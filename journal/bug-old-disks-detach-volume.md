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

It now requires that no copy reports. That covers only a third node which is running, and lets one stale copy
keep a deleted volume attached. Ignoring rolled-back stores instead has not been tried.

## Test

`WrongDiskTest` and `RestoreStaleCopyTest` have the expected failures.

## Cost

None yet.
