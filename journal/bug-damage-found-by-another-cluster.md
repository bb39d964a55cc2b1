# A cluster ignored the damage that another cluster had found

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The second site's `verify` reported a corrupt backup. The first site wrote two more increments on it, and its keep count then removed the last intact backup.
A standby also repeated the damaged copy of a snapshot without end, although an intact one existed.

**Cause.** Only a lineage's owner wrote damage marks, a standby reported no damage at all, and only prunes and readers read the marks.

**Fix.** Every cluster writes the mark, and so does a standby's import. A backup lists its volumes' marks before its transfer. If a base is marked, or uses a pack of a marked backup, the
attempt reports it, and the next one is full. The second condition covers an increment that ran during the verification.

A false mark, as from a server that denies an existing object, was thought to cost only a full backup. That was [wrong](bug-false-damage-marks.md).

**Rejected.** A warning alone: a scheduled `verify` or a standby has no reader for it.

**Tests.** `AttemptTest.DamageThatAnotherClusterFindsIsNeitherCountedNorInherited`, `ClusterThatCannotMarkDamageNamesTheRemedy`,
`test_damage_that_another_cluster_finds_makes_the_next_backup_full`, `test_damage_that_a_standby_finds_makes_the_next_backup_full` and
`test_standby_imports_the_intact_copy_of_a_snapshot`.

**Cost and limits.** An increment makes one more listing for each volume. With marks, it lists the lineage and reads the base's manifest once more. A standby's failing import reads the volume's manifests.
A cluster without write access cannot leave a mark, so its job warns and names the remedy. A standby appends the warning to its error, and keeps failing on that copy. Workers of 0.3.0 neither write nor read marks.
