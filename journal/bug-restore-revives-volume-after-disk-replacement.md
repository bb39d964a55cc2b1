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

**A second failed attempt.** A registration has the highest member id that the node has deleted. The leader started a merge if every voter of a volume was absent from a running store without a known
rollback, and each of those stores had deleted an id of at least its voter's. The test passed, as did 1,800 simulator seeds. An independent review (by a model) then lost data with it, in a cluster that was never
restored. An old image has deleted only lower ids until it runs, and the rollback of a move's target is not recorded if the manager dies within 3 s. The merge removed a volume whose three voters had
moved to such disks, and the right disks then had their copies deleted. So the change was undone, and `OldImagesFromBeforeThreeMovesRemoveNoVolume` guards against it.
