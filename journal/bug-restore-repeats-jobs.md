# A catalog restore repeated finished prunes and restores

**Found by** independent testers (models) of backups and of the catalog restore.

**How it showed.** The catalog's backup had a queued `backup prune --keep 1`, which then finished. After `catalog restore` and
`resume-pruning` it ran again, and removed three newer backups. A queued `backup restore` likewise created its volume a second
time, so the name attached with outdated data, while the real volume had become `recovered-NUMBER`.

**Cause.** The merge kept every record for which it had no rule, and it had none for jobs. `CatalogRestorer` did not even write
jobs, batches or lineages.

**Fix.** `restrict_unconfirmed_records` holds the rule of each record kind that no inventory confirms. It names every member of
`CatalogContents` in a structured binding, so a new kind does not compile without one. It ends the unfinished restores and
prunes, and sets their batch's failure count from the totals, which a repeated merge cannot count twice.

Failing every job was the first design. It was dropped because a merge also runs when a silent node returns, and would then
silently drop a night's scheduled backups. A backup names its snapshot by identity, and retention ignores duplicates, so its
repetition harms nothing.

**Test.** `CatalogMergeTest.OnlyRestoresAndPrunesFailAndEachCountsOnce`, and `test_finished_prune_is_not_repeated` and
`test_finished_restore_is_not_repeated` in `test_restored_records.py`.

**Cost and limits.** At first, the merge at a silent node's return also failed the restores that had been started since the first one,
as an independent tester (a model) showed. Such a merge now keeps them (`ReturnOfASilentNodeKeepsTheJobsSinceTheLastMerge`). It cannot be
told from a restore without `catalog restore` of a backup that was taken while processes were silent, whose jobs therefore run again.
A removed process no longer counts as silent for this (`RemovedSilentNodeKeepsNoJob`), which a second tester showed to be necessary.
