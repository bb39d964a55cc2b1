# A restored catalog issued ids again, and deleted newer volumes

**Found by** independent testers (models) of restores and of operations.

**Symptom.** After an etcd restore, a volume created since the backup was never listed, with `health` ok.
After about 50 commands with the nodes down, the manager deleted its copies. Creations timed out, because
nodes refused member ids that they had deleted. Two restores of one backup gave two snapshots one identity.

**Cause.** A copy counted as deleted if its group had no record and its id was below `next_id`. Only a merge
skipped ids, and only an id above `next_id` started a merge. Each id that was issued before the first report
thus destroyed evidence.

**Fix.** Ids are safe without any evidence.

- Before its first allocation, each leader skips 2^32 ids and a random number of up to 2^40 more, and records
  them as unknown. Two catalogs that issue a million ids each then overlap with a probability of 2e-6. A merge
  skips in the same way, above every reported id, so ids still ascend and recovered identities differ.
- Any unknown copy or export starts a merge. The merge stores a digest of what it could not adopt for each node
  and gateway, so the same report starts no second one.
- The merge decides by the member's id and not the volume's. That recovers a volume which 0.2.0 had omitted but
  not yet deleted.
- Ids and the records that use them can fall into different transactions, and a backup between those made the new
  groups look deleted. `first_unrecorded_id` now covers that interval.
- A merge that every node answers, and that leaves nothing unknown, counts the reported ids as issued. Otherwise,
  deleting a volume with unknown ids records them. Either way a node that was down still frees its copies. A tester
  showed that the second measure alone missed replaced members, and overflowed.

Rejected: ids from the wall clock, since safety would depend on it. Dropping old ranges, since their copies
become deletable. Beyond 2,048 ranges the closest are joined instead. That can keep a deleted copy, whose report
then starts a needless merge and pauses retention. A tester reached that with the first limit, of 128.

**Tests.** `restore_evidence_test.cc`: `CommandsBeforeTheNodesReturnLoseNoVolume`,
`IdsOfVolumesDeletedSinceTheBackupAreNotIssuedAgain`, `AdoptsAVolumeThatAnEarlierMergeHasOmitted`,
`DeletedRecoveredVolumeReturnsTheSpaceOfADownNode`, `RestoreAdoptedCopyTest`,
`TwoRestoresOfOneBackupRepeatNoSnapshotIdentity`.

**Cost.** Ids have about 12 to 14 digits, also in `recovered-NUMBER`, and take about 5 bytes more in each Protobuf
field. The cluster record grows by 18 bytes for each leadership, to 37 KB. A cluster with unknown copies merges
once after the upgrade, which pauses retention.

**Later.** After a merge that a node had missed, the ids were never adopted. The leader now does that when the last such node reports. It also drops the ranges
beyond the newest 1,024 whenever every node has reported only known copies, so none is joined (`ManyFailoversMakeNoIssuedIdUnknown`). A node that stays down and is not
removed prevents both. A replaced member with an unknown id then outlived its deleted volume, because the deletion recorded a group only for its present members. The group's record now
remembers such a member (`LeftoverCopiesTest`). Its copy still remains if 1,024 further such groups are deleted before its node returns.
