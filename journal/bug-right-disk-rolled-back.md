# A right disk counts as rolled back after a start on an old image

## Who found it

An independent tester (a model) of restarts.

## How it showed

Two nodes started once on old disk images, and then on their right disks. Their groups stayed unavailable,
although all three disks had every write.

## Cause

The old image gets the next start count, and its heartbeat raises the manager's mark above the right disk's.

## Rule

Call the old image O, and the right disk R. From cluster version 4 on:

1. When a store registers below the recorded mark, the catalog keeps that mark as the **former mark**, with O's start count and an
   empty list of **superseded members**. The recorded mark then follows O as before.
2. A rolled-back voter gets no vote floor until the manager has durably added it to that list. It asks once it has every other answer
   that it needs. A voter that had its floor before it learned of the rollback asks in the first heartbeat, which is the one that raises the mark.
3. A store is R if its mark is at or above the former mark, and its start count is below O's. Its voters that are not in the list are
   not compared with the manager's record. They follow the rule for a restart without a manager: every other voter answers
   twice, and the floor covers all their logs and floors. Its listed voters and all its spares count as rolled back.
4. The former mark is dropped with the first heartbeat after R's return, and once O has no rolled-back voter. Another rollback replaces it.
   Dropping it is always safe, since that gives the rule of 0.2.1.

## Why it is safe

By 2, an unlisted voter has neither voted nor acknowledged on O since O registered. So R has all of its promises and entries, and
it is an ordinary restarted voter. Images of O have O's start count or a later one, so 3 never applies to them.

O may have run without any manager before it registered, and its voter may then have acknowledged an entry and restarted. The list
misses that, which is why 3 does not treat R as intact: it never waives a silent voter, so the entry's other holder supplies it. A loss
needs both holders to have run on old images that no manager had seen. That is an [undetected rollback](bug-undetected-rollback.md)
of two disks, and it also loses the entry in 0.2.1 if the right disks return before the images register.

A voter that had its floor before O registered can acknowledge until the first heartbeat is durable. Until then the recorded mark is still R's, so this
window is the same as in 0.2.1.

An independent reading (by a model) added two conditions. An exempt voter keeps its old mark in its restart record until its check ends, so a
second restart makes it rolled back, never intact. A merge drops the former mark, since a restored list can be too short. A restore without any merge can keep
such a list, which [two further rules](bug-restored-superseded-list.md) make harmless.

## Images that predate a volume

The manager saved marks every 3 s, so an image from just before a volume's creation could match the record, and its missing member
[counted as a deletion](bug-old-disks-detach-volume.md). The node's record is now saved with its report of a new group, before the creation is answered.

## Tests

`WrongDiskTest`, `RestartPolicyTest` and `model/former_disk.pml`. The model has two disks for each node, and fails without the wait of rule 2 or the list of rule 3.
I expected it to need rule 4 too, but that takes a third image.

`RightDisksServeNoOlderDataOnceTheOldImagesHaveVoted` also passes without the list, since the former marks are dropped before the right disks return.
`SupersededDiskTest.ListedVotersCountAsRolledBack` prevents that, and reads older data without the list.
`VolumeStaysAttachedIfAllItsNodesStartOnOldImages` fails without the early save of the mark. The case with two old images and a silent third node
does not, because a second rule covers it: while a node is silent, all three voters must lack the group. It fails once both are removed.

## Options

| Option | Verdict |
| --- | --- |
| One former mark for the node, valid until any member of O passes its check | Fixes only a cluster of three nodes. In a larger one, O has groups with two intact voters, which pass within milliseconds. |
| Peers record which rolled-back member they have answered | Needs no manager, but a stored field for each peer of each member, and the witness can be rolled back too. |
| The manager lists the members that report `is_verified` | They vote before the record exists. |
| A list in the node's record, written before the vote | Chosen |

## Cost

A rolled-back voter needs one more round trip to the manager and etcd, and waits if the manager fails just then. Its group has two other voters that
can vote. The list has about 3 bytes for each member, until the node has caught up.
