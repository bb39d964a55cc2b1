# A catalog restore revived deleted volumes if a disk had been replaced

**Found by** an independent tester (a model) of operations. The volume was listed without a quorum, and stopped its group's snapshots.

**Cause.** The former store's record counted as a silent node, and any silent node keeps a volume.

**Fix.** A silent store whose name an answering store has taken does not keep it. A replaced disk can return, so two voters of some group must
still have answered without a copy.

**Tests.** `test_deleted_volume_stays_deleted_after_a_disk_replacement` and `ReplacedDisksShowNoDeletionWithoutAQuorumOfVoters`.

**Limits.** The volume still returns if two voters of each of its groups were replaced.

**A failed attempt at a related issue.** After a restore without `catalog restore`, a deleted volume stays attached to a gateway that missed the deletion
(`DeletionThatAGatewayHasMissedStopsNoSnapshotOfTheGroup`). Ignoring the open export when all three voters lack the volume detached it, but the group's
snapshot still waited for that listed member. Only a merge removes it, and starting one on absence alone would delete a volume whose three disks are old images.

**The fix of that issue.** A registration has the highest member id that the node has deleted, and an image from before a member's id was issued has a lower one. So the leader
starts a merge if every voter of a volume is absent from a running store without a known rollback, and each of those stores has deleted an id that is at least its voter's.
The merge removes the volume, or marks it as incomplete, which prevents a second one. `RemedyTest.VolumeIsDeletedAgainAfterACatalogRestore` now stops a voter, since the volume is otherwise gone.

That merge pauses retention and standbys, like any other. The issue remains if a voter is down (`DeletionThatAGatewayHasMissedStopsNoSnapshotWhileAVoterIsDown`, an expected failure) or has a stale
copy. It can also remain after a node's restart, because a store saves that id only once for each block of ids, and never below version 5.
