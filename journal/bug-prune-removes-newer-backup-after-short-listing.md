# After a short listing, a prune removed a backup that was newer than its command

**Found by** `RandomBackupTest`, seed 242 of 300.

**How it showed.** `prune v1@s2` waited for a retry while the backup of `s2` started and succeeded. Another prune's
listing omitted its own tombstone. The first prune then removed the new backup.

**Cause.** That failure is `kFenced`, so the worker reported the lineage's highest job number, which was its own. The
manager took it for a lost catalog's, and raised the lineage's offset. A prune's limit is the offset plus its job's id,
so every existing backup was now below it.

**Fix.** Only a number above the attempt's own raises the offset. The next attempt's number is higher in any case.

**Limits.** A real rise has the same effect. A backup can precede it only if its listings omit the higher numbers, or if
a job of the lost catalog writes them later. The README has that case.

**Second finding.** A full backup failed without a retry if the listing that confirms it omitted its manifest or a pack.
That error is now transient. Test: `AttemptTest.FullBackupThatItsOwnListingOmitsHasATransientError`.

## The random test

It runs a real manager and the worker's real prunes over `MemoryStore`, with manual, scheduled and group backups. It has
cached and short listings, failed requests, paused workers, cancellations, failovers, clock jumps and catalog restores.
A confirmed backup must restore exactly until a prune that may remove it has done so. The backup job's own code needs
nodes, so the test calls the writer and `commit_group` in its place.

| Change | Failing seeds of 0 to 9 |
| --- | --- |
| None | None |
| `check_listing` always passes | All |
| A prune selects and removes in one attempt | 3, 4, 5, 7, 8, 9 |
