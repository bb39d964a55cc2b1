# A catalog restore lost a standby, or its recovery point, silently

**Found by** independent testers (models) of the catalog restore and of standbys.

**How it showed.** A group was demoted after the catalog's backup, and had imported a cut into one of two volumes. After the restore it attached,
with `health` `ok`. A standby that the backup did have showed a deleted snapshot as its recovery point.

**Cause.** Only the catalog knew that a volume was a standby. The listing did not check that the cut's snapshots exist.

**Fix.** After a standby's import, the groups' mark has `kStandbyImportEpoch` as its base, a field that is otherwise unused while no import is
unfinished. A merge that adopts such a mark, and finds no standby, revert or attachment, sets `is_lost_standby`. That refuses the attach of
the whole group until `standby demote` or `standby remove`. A listing omits a cut whose snapshot is gone, and says why.

Comparing the members' recovered snapshots was rejected, because a user's snapshot of one volume looks the same. A new field in the mark needs a
new cluster version. Clearing the cut in the merge would also drop the order of the source's backups.

**Tests.** `test_restored_standbys.py` and `ImportOfAStandbyIsLostUnlessItHasARecordOrWasPromoted`.

**Cost and limits.** A standby that was removed since the backup, and not attached, must be removed again. One that has finished no import under
an upgraded manager leaves no evidence.
