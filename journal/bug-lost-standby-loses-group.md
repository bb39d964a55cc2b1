# The remedy for a lost standby split its consistency group

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** A catalog restore lost a group's standby, whose volumes had labels. They returned under their names, but without their group. The advised
`standby demote` made independent standbys, which were then promoted at different snapshots.

**Cause.** Only the name `recovered-NUMBER` showed that a volume's record was lost, and a volume with labels keeps its name.

**Fix.** A lost standby's volume cannot be demoted if a merge has created its record, and it has no group. The error advises `standby create`.

**Test.** `test_lost_standby_without_its_group_is_not_demoted`.

**Cost.** Such a volume needs a full transfer, even if it had no group.
