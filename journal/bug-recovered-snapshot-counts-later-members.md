# The backup of a recovered snapshot counted later volumes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A catalog restore recovered a group's snapshot, and a volume was then created in the group. `restore --all`
restored both volumes of that snapshot's backup, and failed with "'db' has 2 of its 3 volumes".

**Cause.** For a recovered snapshot, `count_group_volumes` counted every present member.

**Fix.** It omits a volume that was created after the snapshot, has kept its record, and has imported nothing. A recovered snapshot
has its original id, or one above every volume of its merge, so a higher volume id proves a later creation.

**Rejected.** Both of these could let an incomplete backup pass as whole:

- Using `join_id`. A restore can lose the group of a detached member, which the operator then joins again.
- Omitting every higher id. The recovered record does not say whether the snapshot was imported, and the members of an imported
  cut are created one by one.

**Test.** `test_group_backup_is_whole_without_a_volume_created_after_the_restore`. The other two in its file guard against
those options.

**Limits.** A later volume still counts if the restore has recovered it too, or if it is older than the snapshot and has only joined
later. The error is then on the safe side. A fix needs the snapshot's members, or its origin, in the gateways' exports.
