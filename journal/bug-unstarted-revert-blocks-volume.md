# A revert that never started blocked its volumes

**Found by** an independent tester (a model), on real processes.

**Symptom.** The manager died in the first phase of a consistency group's revert. While any two nodes were down, even nodes without a copy, attach and
snapshots timed out, and the error advised another revert.

**Cause.** A prepared grant was in doubt whenever two nodes of the cluster were silent.

**Fix.** There is no doubt if fewer than two nodes have missed the last merge, and a quorum has reported in each group of each volume with that grant or
in that consistency group. The error says that another revert discards the present contents.

**Tests.** `SilentNodesWithoutACopyBlockNoRequest` in `unstarted_revert_test.cc`. `RestoreJointRevertTest` covers the doubt that must remain.

**Cost.** None. The wait remains while a volume of the revert has no reported quorum, because a leader cannot tell a crash from a restore.

**Why that wait stays.** In one execution, the manager has crashed before the start. In another, the revert has started only on the two silent nodes, and etcd is then restored. Everything that runs is equal in both.
After an attach in the second, the completed revert would discard acknowledged writes, or half of the group would stay reverted.

A snapshot alone would be safe from the revert. But it also waits, without any revert, until each volume of the consistency group has reported to a new leader, since a lost catalog may have issued its epoch to the
silent one. `VolumeWithoutAQuorumDoesNotBlockASnapshotOfItsPeer` remains an expected failure.

**A failed attempt.** A snapshot ignored the doubt, and the unconfirmed peers that it does not name. That test and every existing test of restores then passed, but a new scenario lost data
(`SnapshotOfAPeerKeepsALostSnapshotOfASilentVolume`). The snapshot raises the epoch in the silent peer's record, so its returning voters no longer looked newer, and the next update deleted their
snapshot. Skipping epochs hides that evidence too. Marking the peer's record as incomplete would keep it, but starts a merge after a plain failover, which pauses retention and standbys. The change was undone.
