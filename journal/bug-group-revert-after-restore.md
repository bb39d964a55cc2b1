# After a restore, only one volume of a consistency group was reverted

**Found by** the first check of catalog restores, and shown on real processes by an independent tester (a model).

**Symptom.** `snapshot revert --consistency-group --no-wait` succeeded just after the nodes of one volume had died.
After a restore from an earlier backup, the other volume was reverted and that one was not.

**Cause.** Only the catalog recorded that the reverts belong together. A restored one learns of each revert from
that volume's own groups.

**Fix.** Several volumes start only once each of their groups has just committed an entry, and the command succeeds
once a group of each volume has the revert.

That left the interval between those two commits, so a cut is now reverted in two phases. All volumes first commit one *prepared* grant, and then start
under a grant that is derived from it. A merge that finds the second in one volume starts the revert in every volume that still has the first, also in a
later merge. The phase is in the grant's value because every release stores and reports that, and a new field in a fence needs a new format version.
A volume with a prepared grant is in doubt while two nodes are silent, as in any two-phase commit. Inferring the revert from a peer alone was
rejected: a revert of one volume looks the same, and reverting the other would destroy its data.

A waiting command also took a restore for another revert, because the merge kept the backup's record of the latest one, and can rename its snapshot. The
merge now records the epoch, which the command compares. It fails, instead of succeeding, if the catalog has no record of its revert.

Two reverts of partly overlapping volumes then replaced each other's prepared grant at every poll, and both timed out (found by an independent tester, a model).
The request with the lower grant now waits until the other has started or failed.

**Tests.** `JointRevertsOfOverlappingVolumesBothSucceed`, `ConsistencyGroupIsRevertedAsAWholeOrNotAtAll` and `RestoreJointRevertTest` in `restore_evidence_test.cc`.

**Cost.** Two more commits in each group. A revert of several volumes is refused while one of them is unavailable. A volume's grants suffice for 2^23 such reverts.

**Later.** Version 4 has [a field for the phase](bug-grant-equals-revert-marker.md), which also ends that limit.

**Different epochs.** The merge took the epoch from the volume that had started, so a revert to an imported cut, or to snapshots named one by one, skipped
the two phases, and a restore could leave it partial. The prepared fence of version 4 now names its own volume's snapshot, and a request shares an earlier prepared
grant only if that names the same snapshots. Listing all the epochs in the started fence would have made a fence grow with the consistency group. A packed
grant has no bits for an epoch, and 0.2.1 would complete it with its peer's, so the gap stays until finalization. `RestoreJointRevertEpochsTest` fails without the field.

**A subset.** An independent tester (a model) found that a revert of two volumes could start the prepared id of an abandoned revert of three. Any later restore then
reverted the third, and lost its data. The id is now a hash of the grant and of all the selected snapshots, and a request starts only an id that matches its own selection.
Searching the catalog for other holders of the id would have missed a volume whose groups were silent in a merge. A packed grant has 20 bits of the hash.
`RestoreRevertsNoVolumeThatALaterRequestHasOmitted` failed before.
