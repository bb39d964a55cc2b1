# CSI deletions failed beside a manual snapshot, and after a cancelled clone

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** DeleteVolume succeeded for a volume with a CSI snapshot and a manual one, and DeleteSnapshot then
failed at each call. A deleted clone whose CreateVolume had timed out kept its source in the cluster.

**Cause.** The first CSI snapshot ended the search for blocking ones. Only CreateVolume deleted the snapshot
`csi-clone.NAME`.

**Fix.** DeleteVolume examines all snapshots before it hides a volume. It also deletes a clone's snapshot, which it
finds by name, so a repetition does that too.

A third suspicion, a stray snapshot on a volume that is created again under its name, no longer holds: the creation
carries the revision of its first read.

**Test.** `test_snapshot_deletion_succeeds_beside_a_manual_snapshot` and
`test_source_of_a_cancelled_clone_can_be_deleted`. `test_delayed_snapshot_creation_does_not_reach_a_later_volume` passes
without a change.

**Cost and limits.** Deleting a clone or a missing volume lists the tenant's snapshots of that name. A snapshot that an
administrator adds to a hidden volume still makes the last DeleteSnapshot fail, because only its repetition deletes that
volume.
