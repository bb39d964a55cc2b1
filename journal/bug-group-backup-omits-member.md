# `backup create --consistency-group` omitted a member silently

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After one member's snapshot was deleted, the command backed up only the other, and succeeded.

**Cause.** The selection succeeded if any member had the snapshot.

**Fix.** The plan is refused if a volume that was in the group when the snapshot was taken lacks it.

**Test.** `test_consistency_group_is_visible_and_restored_as_one_cut`.

**Cost and limits.** To back up a part of a group, name its snapshots. An imported or recovered snapshot does not show who was a
member, and is not checked.
