# After a restore, only one volume of a consistency group was reverted

**Found by** the first check of catalog restores, and shown on real processes by an independent tester (a model).

**Symptom.** `snapshot revert --consistency-group --no-wait` succeeded just after the nodes of one volume had died.
After a restore from an earlier backup, the other volume was reverted and that one was not.

**Cause.** Only the catalog recorded that the reverts belong together. A restored one learns of each revert from
that volume's own groups.

**Fix.** Several volumes start only once each of their groups has just committed an entry, and the command succeeds
once a group of each volume has the revert.

**What remains.** If a volume loses all its groups' quorums between those two commits, and etcd is lost before they
return, only the others are reverted. The command has then not succeeded, and repeating it completes the revert.
Closing that interval needs a prepared state in the groups, and a leader that resolves it after a failover. It was
not built. Inferring the revert from a peer was rejected: a revert of one volume looks the same, and reverting the
other would destroy its data.

**Test.** `ConsistencyGroupIsRevertedAsAWholeOrNotAtAll` in `restore_evidence_test.cc`.

**Cost.** One more commit in each group. A revert of several volumes is refused while one of them is unavailable.
