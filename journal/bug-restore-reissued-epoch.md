# A snapshot after a restore lacked acknowledged writes

## Who found it

An independent tester (a model) of the core.

## How it showed

A snapshot failed after the etcd backup, because the nodes were down. The gateway lost its link to the
manager, etcd was restored, and the guest wrote. The next `snapshot create` exited with 0, and its snapshot
lacked that write.

## Cause

Only the gateway knew the failed snapshot's epoch, so nothing revealed the restore. Its next write cut the
group at that epoch, and the manager then issued the epoch again.

## Fix

While a volume's gateway has not registered with the leader, a new epoch skips a million. A registration
reveals a higher epoch by itself.

A random skip by each leader, as for ids, would not do: the new epoch must be above the lost one. Withholding
a pending epoch from the gateway would break crash consistency when a volume leaves its consistency group. The
skip fails only if the lost history made the same skip for a snapshot that then reached the gateway and no
group.

## Test

`RestoreAttachmentTest.SnapshotDoesNotReuseAnEpochThatOnlyASilentGatewayKnows`.

## Cost

Such a snapshot, if a later restore recovers it, has a larger number in its name.
