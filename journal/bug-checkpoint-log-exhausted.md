# Snapshot deletions and rebuilds exhausted the checkpoint log

## Who found it

An independent tester (a model) of the block store, and one of device faults.

## How it showed

One request took 480 snapshots of a thin volume, and another deleted every second one. All stores failed with
"the checkpoint log is exhausted", and failed again at each start. The rebuild of groups with 2,000 snapshots
did the same to small nodes. Rolling restarts alone made a cluster with many empty groups refuse writes.

## Cause

Admission counted the metadata that was present, but control entries are never refused. Snapshots of one
request share a cut of 32 bytes, and a deletion splits it. Each takeover adds 16 bytes. Placement assumed 448
bytes for any copy, and nothing for an empty or a second one.

A code review found a sibling: a primary without a quorum appended each retry of a snapshot update, up to 16,
and each lists every live epoch.

## Fix

The manager reserves the upper bound for each copy, and every admission uses `get_reserved_metadata_bytes`.
Nodes report how much of that they use, so that it is not counted twice. A catalog of 0.2.0 can be
overcommitted already, so a deletion between two live epochs is refused while a node's reservation exceeds its
capacity. A backup refuses an installed state that would exceed its capacity, which also covers a manager of
0.2.0. A primary appends a retried update once.

Rejected: refusing the entry on the node blocks the group's log. Leaving a cut unsplit keeps deleted epochs
readable. Charging the reservation in the store's own account makes upgraded stores full at once.

An independent tester (a model) of this fix found two regressions, which are fixed. A node that 0.2.0 had
overcommitted received no rebuilt copy, although its metadata was 7% used. And after a catalog restore, a node
that had not registered had a limit of zero, which refused every snapshot of its volumes.

## Repair

A store that had already failed must open although its state can be any multiple of the log, and its journal can be full.

| Option | Verdict |
| --- | --- |
| Keep the state in memory and the journal | A new journal generation needs a checkpoint, and a restart writes records for every replica |
| Rewrite the log densely | Gains only a seventh, and needs a second area to survive a crash |
| Copy the store to a larger device | Needs an operator, and a device of 144 times the state |
| Continue the log in free slots | Chosen. It starts only where the store would have failed, so it also covers unknown causes |

Two parts of recovery assumed that only journaled changes use slots. Inline data is no longer replayed into a slot
that the log uses. And the slots of a torn entry stay allocated until its truncation is durable, because a repeated
recovery reads them again.

An independent tester (a model) found two gaps, which are fixed. Such a store refused repairs, although replacing a version
adds no metadata. And if the record that released a slot was damaged after the log had taken that slot, it had two owners.

## Test

`CheckpointOverflowTest` and `OverflowPowerLossTest` in `src/store`, `tests/faults/test_exhausted_store.py` and
`tests/formats/test_overflowed_store.py` cover the repair. The prevention has
`MetadataReservationTest` and `MetadataRebuildTest` in `src/sim/scenarios/metadata_reservation_test.cc`, and
`SnapshotHistoryTest` in `src/replication`.

The regressions have `PlacementTest.OvercommittedNodeReceivesOneRebuiltCopyAtATime` and
`MembershipSafetyTest.NodeOfUnknownCapacityRefusesNoSnapshot`.

## Cost

An empty copy reserves 960 bytes instead of 448, and snapshots of one request reserve as much as separate
ones. A 4 TB device has a limit of 21 GB, so this binds only on small devices. It adds one Protobuf field.

A store has format version 3 while its log overflows, so it cannot return to 0.2.0, which could not open it either.
