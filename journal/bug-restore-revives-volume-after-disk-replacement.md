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
