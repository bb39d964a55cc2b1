# A volume that joined a group late invalidated the group's backup

**Found by** an independent tester (a model) of restores.

**How it showed.** A standby refused a whole backup, because the group "has 3 volumes" at a snapshot that was taken when it had two.

**Cause.** The group was counted when the backup was planned.

**Fix.** The count omits the volumes that were created or joined after the snapshot. The catalog's ids give that order, so no field was needed.

**Test.** `GroupSizeOfABackupOmitsTheVolumesThatJoinedAfterItsSnapshot`.

**Cost and limits.** None. The ids do not order every member of an imported or a recovered snapshot; see bug-recovered-snapshot-counts-later-members.md.
