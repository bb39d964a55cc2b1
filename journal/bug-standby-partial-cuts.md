# A standby abandoned partial cuts, and kept damaged ones

**Found by** an independent tester (a model) of standbys.

**How it showed.** While one member of a group could not import, the others imported every snapshot until the site was full. An interrupted import
of a damaged backup was resumed for ever, although a newer full backup existed.

**Cause.** Only an unfinished import had precedence, and always. Only the snapshots before the recovery point expired.

**Fix.** A cut that any member has imported stays the target, unless the previous poll found corruption or lacked space. The source can prune
that target, so a member also keeps only its recovery point and its newest snapshot. A later full backup of a snapshot replaces its increment.

**Tests.** `PartlyImportedCutStaysTheTargetUnlessItIsCorrupt`, and `LaterFullBackupOfASnapshotEndsTheUseOfItsIncrement`.

**Cost.** A group that was blocked takes two imports to catch up.
