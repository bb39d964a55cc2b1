# A new snapshot was unreadable on its only copy after a restart

## Who found it

An independent tester (a model) of disaster recovery.

## How it showed

All three nodes were killed just after `snapshot create`, and one returned. Reads of the snapshot waited for ever.

## Cause

The record that applies an entry is written lazily, up to 200 ms later. After the restart the snapshot's entry was
again an unapplied one, and no peer could confirm its commit.

## Fix

The record that applies a `SnapshotUpdate` is written at once. The commit notice of such an entry already leaves at once.

That left one message and one journal write between the commit and the durable record. On devices that take 20 or 30 ms,
`snapshot create` still returned within that time. So the primary now answers the update only when each voter has durably applied it.
A backup holds the commit index of its acknowledgements below such an entry until then, and sends one more. No message changes:
0.2.0 ignores that field, and 0.1.0 only repeats its notice.

The wait ends after 100 ms, and omits a lagging or disconnected backup, since a snapshot must not stall on one device. Such a copy can lack the
snapshot's entry altogether, as it can lack a write.

| Option that was not built | Why not |
| --- | --- |
| Serve an unapplied snapshot | A deposed primary can have logged it without later acknowledged writes, and the survivor's store is the same in both cases. |
| Record each group's commit term in the snapshot's record | It grows every snapshot record, adds a commit rule, and does not help a copy that has yet to store the entry. |
| Commit a barrier after the update | It covers two copies at most, and costs each a further journal write. |

## Test

`SnapshotSurvivorTest`. Five of its six cases with slow devices fail without the wait.

## A takeover during the wait

A deposed primary answered its committed updates at once, although a copy had yet to apply them. It now rejects them with `kNotPrimary`, so the client repeats the update, and the next primary waits.
`SnapshotTakeoverTest` moves the takeover through eight delays, with each voter as the slow and sole survivor. 18 of its 24 cases failed before, and none shows another cause.

## Cost

A journal write that followed a snapshot within 200 ms now follows it at once, so it is shared with fewer others. Each update
takes that write and one round trip longer, and two more messages in each group. It takes 100 ms longer while a voter hangs and
does not yet count as lagging, or runs 0.2.0. An attach and a migration commit an update too, but that of a volume without snapshots does not wait.
