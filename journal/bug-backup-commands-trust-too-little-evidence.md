# Six backup commands succeeded on too little evidence

**Found by** an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A repeated `repository add` ran on a worker without the mount. Later backups went to its own disk. | It took the empty mount point for an emptied repository. | For a known directory without its marker or any sampled lineage, it needs `--accept-empty`. | `AttemptTest.RepeatedInitializationRefusesAnEmptyMountPoint` |
| A schedule pruned a manual backup that a worker of 0.3.0 had confirmed. | That worker returns the base if it has the same snapshot. | It gets no such base, and writes a full backup. | `UnfinalizedJobTest.WorkerOfRelease03WritesItsOwnBackupOfTheBase` |
| `restore --all` omitted a volume whose manifest was lost, and succeeded. | A listing ignored the backups that a tombstone had kept. | It lists them as unusable, and the command fails if a volume may be missing. | `AttemptTest.ListingHasALostManifestThatATombstoneHasKept` |
| A resumed restore left its volume outside the consistency group. | Only the creation used the group. | The manager refuses that restore. | `ImportJobTest.RestoreDoesNotResumeAnImportOutsideItsConsistencyGroup` |
| A prune reported success without a removal when a manager of 0.3.0 took over. | The selection was a successful result. | It carries a transient error, which only that release obeys. | Only the tester's script |
| One prune of 100 volumes used up a full directory's reserve, and none could run again. | Each wrote two tombstones, and freed one manifest. | Only a prune that deletes at least as many files as it writes may use the reserve. | `AttemptTest.OnlyAPruneThatFreesSpaceUsesTheReserve` |

The last rule first refused `prune --id` of a lost manifest, which every other prune of that volume needs. A tester (a model) of the fix found that,
and such a prune now gets the reserve (`AttemptTest.RemovalOfALostBackupUsesTheReserve`).
