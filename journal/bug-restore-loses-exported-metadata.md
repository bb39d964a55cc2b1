# A catalog restore lost the ids, identities, labels and group names of exported objects

**Found by** independent testers (models) of the CSI driver, the catalog restore and operations.

**How it showed.** A repeated `CreateVolume` returned a second volume, and a CSI snapshot's id named nothing. A schedule backed its last run up
again under a new identity, which made the name ambiguous. A new consistency group became `recovered-NUMBER`. A recovered snapshot had
the merge's time, so a standby understated its lag.

**Cause.** Only the catalog had those values, and the merge invented them.

**Fix.** Assignments carry them, and the merge takes them from the gateways' inventories. A gateway of 0.3.0 preserves the fields. A snapshot
that no gateway reports gets a lower bound as its time: that of its predecessor, or 1. The scheduler had used the merge's time to recognize
a lost run, and now gets it from `lost_snapshot_unix_seconds`. The deletion of a recovered snapshot raises that too, or a schedule would take
its run again with later contents.

**Tests.** `test_restored_csi_objects.py`, `test_restored_state.py`, `RecoveredRunThatIsDeletedIsNotRepeated` and
 `SnapshotThatNoGatewayReportsHasTheTimeOfItsPredecessor`.

**Cost and limits.** An assignment has about 50 more bytes for each snapshot. Labels and long names count towards a gateway's 48 MiB.
Raising every snapshot's share from 160 to 240 bytes was dropped, since it lowered the limit for short names too. The objects of a detached volume still lost their names
and ids, and so did the label that marks a CSI volume as deleted. Only the nodes could keep those, and both a replica's label and a log entry
have a fixed format, so that needed [a new cluster version](bug-restore-loses-csi-ids.md). A CSI id from the volume's id and the epoch was rejected: existing ids would
differ from the listed ones, and the driver of 0.3.0 could not parse it.
