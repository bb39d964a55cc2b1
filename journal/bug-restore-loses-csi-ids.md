# A catalog restore lost the ids of unpublished CSI objects, and revived deleted volumes

**Found by** an independent tester (a model) of the CSI driver, and by a review (by a model) of [the first fix](bug-restore-loses-exported-metadata.md).

**How it showed.** A volume that was newer than the backup and not published became `recovered-NUMBER`, so a repeated `CreateVolume` returned
an empty one. A deleted volume that waited for its last snapshot was listed again.

**Cause.** Only the catalog and the gateways had names, ids and labels.

**Fix.** At cluster version 5, each `SnapshotUpdate` of the first group of a volume with labels carries a description: the name, the labels,
and the newest 128 unscheduled snapshots. A creation and a change of labels wait until the group has committed it. The merge of a backup
prefers the description. A later merge gives a volume its name only if that is free, because the restored catalog has served requests by then.

**Tests.** `test_restored_csi_objects.py`, and the `Described` tests of `CatalogMergeTest`. The simulator's workloads set no labels.

**Cost and limits.** One more commit for such a creation, and up to 16 KiB of metadata in each copy of that group. A change of labels
needs the group's quorum, and is refused while the volume's merge is incomplete. A volume that was labeled before `upgrade finalize` gets its description with its
next snapshot, attach or change of labels. Volumes without labels are unchanged.
