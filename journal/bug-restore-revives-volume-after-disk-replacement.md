# A catalog restore revived deleted volumes if a disk had been replaced

**Found by** an independent tester (a model) of operations. The volume was listed without a quorum, and stopped its group's snapshots.

**Cause.** The former store's record counted as a silent node, and any silent node keeps a volume.

**Fix.** A silent store whose name an answering store has taken does not keep it. A replaced disk can return, so two voters of some group must
still have answered without a copy.

**Tests.** `test_deleted_volume_stays_deleted_after_a_disk_replacement` and `ReplacedDisksShowNoDeletionWithoutAQuorumOfVoters`.

**Limits.** The volume still returns if two voters of each of its groups were replaced.
