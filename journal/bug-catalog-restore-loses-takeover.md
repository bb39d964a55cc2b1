# A catalog restore lost a volume's takeover epoch

**Found by** an independent tester (a model) of [bug-takeover-evidence.md](bug-takeover-evidence.md).

**How it showed.** A promoted site restored a catalog from before its standby, and was demoted. It imported the former owner's outdated
backup, and a plain `promote` served that.

**Cause.** The fallbacks for a missing takeover epoch do not survive a merge. The attach replaces the revert's grant, and a recovered
snapshot is not marked as imported.

**Fix.** Each takeover uses a grant. A merge that finds a newer grant than the record's sets the takeover epoch to the merged snapshot
epoch, unless a standby's import was the volume's last use.

**Test.** `CatalogMergeTest.LostGrantCountsAsATakeover`.

**Cost.** A lost attach or detach looks the same, so the next demotion of such a volume can need `--from`.
