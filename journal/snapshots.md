# Snapshots in the catalog

## Problem

A snapshot of a consistency group must have one epoch and exist for all its volumes or none, across a
manager failover. A volume can have thousands of snapshots, and etcd takes 128 operations at a time.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A list in the volume's record | Each creation rewrites all earlier snapshots |
| One record for each cut of a consistency group | Atomic at any size, but deleting or attaching one snapshot rewrites a shared record |
| One record for each snapshot, changed in one transaction | Chosen. It limits a consistency group to 63 volumes |

The epoch counter is copied into every volume of the consistency group, in the same transaction.
Taking the maximum of separate counters fails when the volume with the highest one is deleted: its
peers have already seen that epoch on their writes, so reusing it would name an old cut.

For the same reason, every volume of the consistency group gets the `SnapshotUpdate`, also when only
one is snapshotted. The others would retain the stamped epoch for ever.

## Deletion

A deletion sets one flag in the volume, then erases the record. There is no tombstone: an update
carries the whole set of live epochs, so the latest one replaces all that were missed. The flag is
cleared when every group has committed the latest. The reply waits for the catalog and the gateway,
not for the groups, so deletion works while a quorum is missing.

## Repeated requests

A snapshot stores the id of the request that created it. A ready snapshot with the same id is a
success. A pending one is always abandoned, because its groups may have been cut before the repeated
request began.

A deletion leaves nothing in which to store an id. The catalog keeps the last 256 deletion requests,
each with the allocator's value at that time. A repeated request skips what is missing, and what has
been created since under the same name.

## Repeating a snapshot of all volumes

0.1.0 took a second `snapshot create --all x` within an hour for a retry, and kept the existing snapshots. No
time limit can tell a retry from a reuse, and a reuse succeeded without the writes in between, against P3.
Replacing the old snapshots would destroy data that a backup may need. So a reused name is always refused, and
`--resume` states the intent. It refuses a consistency group in which only some volumes have the name.
