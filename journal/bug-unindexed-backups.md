# An unlisted backup of release 0.3.0 was pruned or omitted

**Found by** an independent tester (a model) of backups, as the remainder of [an earlier fix](bug-listing-omits-one-backup.md).

**How it showed.** If every listing omitted the manifest of a backup that 0.3.0 had written, a prune removed that backup, and `backup restore --all` succeeded without it.

**Cause.** A read finds an unlisted manifest, but needs its job number, and only the index and the prunes' records supplied numbers. The earlier entry concluded that
such a backup is recorded nowhere. That was wrong: a pack's key has its job's number, and so has each reference to a pack.

**Fix.** Three more sources name the manifests that are read. As with the index, a number without a manifest means nothing.

| Source | Used by | Test |
| --- | --- | --- |
| The keys of listed packs | Prunes, listings, verifications, and each backup's index | `AttemptTest.PruneKeepsAnUnlistedBackupWithoutAnyRecord`, `ListedPackRevealsAnUnlistedBackupToListingsAndTheIndex` |
| The pack references of the remaining and the removed backups | Prunes. The latter are checked before the first tombstone, since a retry no longer reads them. | `AttemptTest.PruneKeepsAnUnlistedBackupWhosePackAnotherBackupReferences` |
| The catalog's newest backup of each volume, also of a deleted one | Listings. Prunes and verifications had it. | `AttemptTest.ListingNoticesAnUnlistedLineageThatTheCatalogHas`, `JobTest.ListingExpectsTheNewestBackupOfEachSelectedLineage` |

The first version failed a prune whenever the read found a manifest. `FaultTest.ConcurrentJobsLoseNoConfirmedBackup` refuted that: an abandoned attempt can write its
manifest between the listing and the read. The prune now expects that backup, and lists again.

**Cost.** One read for each running or interrupted job that has a pack, until a prune covers it. The request for a page of a listing has up to about 60 bytes for each of the
repository's volumes. A listing that omits such a manifest now fails, where it was incomplete.

**What no job can see.** Suppose that every listing omits all objects of a backup B, and that no listed manifest, tombstone, index or catalog has B's number. Compare the repository
without B. Every listing has the same result in both, and so has every read, except of B's own keys. A job can thus tell them apart only by guessing B's key.

| Option | Why it fails |
| --- | --- |
| Read every job number | The numbers are catalog ids, which skip 2^32 to 2^40 at each leadership. On another cluster, the lineage's name is unknown too: it has a hash, a cluster id and a volume id. |
| Tombstone only the listed jobs | B would keep its manifest and its own packs, but lose those that it inherits from a removed backup. |
| Never delete a pack of 0.3.0, since an unknown backup may inherit it | It is safe. But no prune could ever free the space of an upgraded repository, or erase a deleted volume's data, on any server. The first hour of tracking already does this. |
| Follow an increment's base | It has the base's snapshot, but not its number. A missing base is the usual result of a prune. |
| Read the members of every group commit | Not built. It covers only consistency groups, needs a listing of the commits, and costs a read for each commit of the repository in each prune and listing. |

## Refusal

That proof shows that no job can find B. It does not oblige a job to assume that B is absent. So jobs now take the third option where they lack a proof, and the operator can supply one.

An unknown backup can inherit only older packs, so only the packs of 0.3.0 need protection. No object says which release wrote it. These show that a job is newer:

| Evidence | Covers |
| --- | --- |
| The object `steadydisk-indexed`, which 0.5.0 writes into an empty location, and an index slot of the lineage | Every job |
| The job that wrote an index slot | That job and later ones |
| The catalog's first tracked attempt | The same |
| A cumulative tombstone from zero up to such a job | Every job, since it has already ended each backup that it does not name |

A catalog restore loses the third kind of evidence, and later jobs replace the second and the fourth. So each backup and prune saves what it knows in `backups/LINEAGE/boundary`. The first version
lacked that, and an independent reader (a model) showed that a repository of 0.4.0 would then keep its packs for good after a catalog restore. That can still happen to a lineage that 0.4.0 never pruned, if its
record is lost before its first job under 0.5.0.

Below the first such job, a prune acts as in its first hour: it tombstones only listed backups, and deletes no pack. It warns, and names `repository add --trust-listings`.
A listing of all volumes reports that it may omit a lineage, unless the repository has that object or that option. `backup restore --all` then fails after its restores. Failing the listing itself would
have kept a recovery from restoring anything.

| Other option | Verdict |
| --- | --- |
| A flag for each prune and restore | A schedule's prunes have no command line, and consistency is a property of the server. |
| Read the group commits in each listing | It passes the expected failure, whose fixture has a group, and fixes no volume outside one. |

**Cost.** A repository of 0.4.0 cannot be told from one of 0.3.0, so its `backup restore --all` needs the option too. Each backup and prune takes three more reads. In an older repository it takes five, and one more listing until the lineage has been examined.

**Tests.** `AttemptTest.PruneKeepsABackupThatNoListedObjectNames`, `PruneKeepsThePacksThatAnUnlistedBackupMayInheritUntilListingsAreTrusted` and `ListingNoticesAnUnlistedLineageWithoutAnyRecord`.
