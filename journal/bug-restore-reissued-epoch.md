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

While a gateway that the leader has inherited with the volume has not registered, a new epoch is two million
above the inherited one. A registration reveals a higher epoch by itself. As for
[grants](bug-reissued-grant.md), each commit advances by one million at most, so no lost epoch is that high.

The first fix skipped one million in one step. The lost history could make the same skip, for a snapshot that then
reached the gateway and no group. It also made no skip once the silent gateway was detached, although its
writes had cut the groups by then.

A random skip by each leader, as for ids, would not do: the new epoch must be above the lost one. Withholding
a pending epoch from the gateway would break crash consistency when a volume leaves its consistency group.

## Tests

`RestoreAttachmentTest.SnapshotDoesNotReuseAnEpochThatOnlyASilentGatewayKnows`, `RestoreEpochTest`.

## Cost

A leader's first such snapshot takes one more commit in each group. Such a snapshot, if a later restore recovers it, has a larger number in its name.
