# A keep count took a part of a group for a whole backup

**Found by** an independent tester (a model) of backups.

**How it showed.** After one member got a backup of its own, `prune --keep 1` removed its share of the group's only backup. The same followed the loss of a member's backup that
the group's job had reused.

**Cause.** A backup without a commit counted as a whole cut, and a commit omitted the members that it had reused.

**Fix.** A group's job reuses either all members of one commit or none, and otherwise copies the manifests. A keep count also retains the newest backup whose
commit has as many members as the group had.

**Tests.** `AttemptTest.KeepCountRetainsAWholeCutBehindACommitWithoutItsReusedMember`, and `test_keep_count_retains_a_cut_after_the_loss_of_a_reused_member`.

**Cost.** A volume keeps further backups beyond the count.
