# The backup repository

## Problem

The export stream is one hash chain without an index. It permits no ranged restore, and no deletion of an old
increment, so off-site backup meant one scripted chain for each volume. `src/repository` stores backups in a
directory or an S3 bucket. It is a blocking library, which [workers](backup-jobs.md) run.

## Object stores

| Decision | Alternative | Reason |
| --- | --- | --- |
| libcurl's SigV4 and pugixml | An S3 SDK | Debian 12 has no current one. pugixml resolves no entities, and has no global state. |
| Packs of at most 32 MiB, each in one PUT | Multipart uploads | An interrupted upload leaves nothing to abort. |
| Keys are never reused | Conditional writes | radosgw 16 ignores `If-None-Match`. |
| Readers use the oldest listed version of a key | Version ids in the manifest | Both survive an overwrite and a delete marker. But ids change when a bucket is copied, and the manifest's own id needs a listing anyway. The listing also finds missing and truncated packs. |
| A listing is always ListObjectVersions | ListObjectsV2 for unversioned buckets | One path. A server without that call is unsupported. |
| A missing root or bucket is not `kNotFound` | | An unmounted directory must not look like an empty repository. An empty mount point lacks the marker. |

The store should list every object whose write has completed. The tests run MinIO 2025.01.20. The contract tests for a bucket with
object lock also passed once with SeaweedFS. radosgw and AWS have not been tried.

## Formats

```
steadydisk-repository               a marker, without which no job runs
lineages/LINEAGE/JOB-N.pack         data blocks, then an index: extents and a hash for each block
lineages/LINEAGE/JOB-0.manifest     the snapshot, its layout and wrapped key, and layers of packs
lineages/LINEAGE/JOB-N.tombstone    intervals of pruned job numbers
groups/ID                           the members of a consistency group's backup
```

Each record has a version, its own key and a hash, so an object under another key is reported as foreign. The manifest
has the hash of each index. The hash is XXH3: it detects damage, and authenticates nothing. SHA-256 without a key would not either.

| Block map | Cost of an incremental backup | Memory of a reader |
| --- | --- | --- |
| An extent map in the manifest | The volume's fragments: up to 2^28 for 1 TiB | The map |
| An unordered list of packs | The changes and the list | Every index |
| **Layers of sorted, disjoint packs** | The changes, and 60 bytes for each pack | One index and 4 MiB for each layer |

The last layer holds exactly the changes since the base, which is what a standby volume applies. A layer stores zeros only
where they hide data. Otherwise a trim of free space would count as dead blocks, and cause a compaction.

A group's members could name each other, without a commit object. Then a retry of one member would invalidate the
other manifests, and pruning one would hide the others.

## Compaction

An incremental backup first merges the newest layers of its base, reading them from the repository. It merges everything once the
later layers have as many blocks as the first. It merges from another layer on once the newer ones have `kMergeRatio` times its blocks.

These figures are computed from the layer sizes, for three rewrites of a full volume, with disjoint changes. Each cell
has the blocks written for one changed block, and the largest layer count.

| Ratio | 1% changes in each backup | 0.01% |
| --- | --- | --- |
| 1 | 5.2, 8 | 8.7, 15 |
| **3** | 4.1, 11 | 6.6, 21 |
| 7 | 3.5, 16 | 5.4, 31 |
| Only complete merges | 2, 101 | 2, 10,001 |

Each layer costs a restore at least two requests and 4 MiB, so 3 is a compromise. No throughput has been measured.
The cost is only amortized: the backup that merges everything rewrites the volume, and delays its recovery point. A separate
compaction job would delay it equally, since a lineage's jobs are serialized. Merging one block range in each backup would not,
and the format permits that.

## Pruning

The owner numbers a lineage's jobs, and runs one at a time. But a worker that was presumed dead can resume at any point, and
there is no conditional write. So both jobs write first and list afterwards, and at least one sees the other.

A backup writes its packs and its manifest, and then lists. It reports success only if no newer job has an object, and its base is not pruned.

A prune:
1. writes a tombstone for the backups that it removes;
2. lists, stops if a newer job has an object or [an expected one is missing](bug-prune-trusts-listing.md), and reads every remaining manifest;
3. writes a tombstone for every older job except those backups;
4. lists again, and stops if a newer job has an object or its own first tombstone is gone;
5. deletes manifests, unneeded packs and older tombstones, in this order.

A successful backup B keeps its packs beside a prune P that does not name it:
- B is older than P. It did not see P's first tombstone, so step 2 sees its manifest.
- B is newer, and P removes its base. B did not see that tombstone, so step 2 sees B, and P stops.
- B is newer, and P keeps its base. P deletes none of B's own packs. The others belong to the base, which succeeded, so induction applies.
  This is why only a successful backup may be a base.

Step 4 exists because a listing is not atomic. While P is paused in step 2, a successor of B can appear and a newer prune can delete B,
so that P sees neither. A second listing misses all newer jobs only if their tombstones were replaced, and P's are deleted before those.
2,000 random schedules passed without either check of step 4, and so did a first test with three pauses: the newer backups' packs
revealed them. That test now uses backups without changes, and fails without each check.

One tombstone for each removed job could never be deleted, because the job's manifest may still arrive. At one backup a minute, each listing
would grow by 1,440 keys a day. With intervals, a lineage has two tombstones.

A prune takes the backups to remove, not those to keep, so a stale request cannot remove a newer backup. It never removes
a manifest on its own: an uncommitted member looks like one whose commit object is lost. Readers skip a corrupt tombstone, since they verify what they read.

## Object lock

A backup extends the lock of each inherited pack before its first upload. It adds a margin, and records the result in the pack's
reference, so a pack costs one request for each margin instead of one for each backup. Tombstones are not locked.

## Limits

- A failed attempt starts again from its first block. A backup uploads one pack at a time.
- Whoever can write to the bucket can hide a locked backup with a tombstone. Its objects remain, but no reader can ignore tombstones yet.
- A prune needs space for its tombstones, so it fails in a completely full bucket. A directory has a reserve.
- An incremental backup inherits damage inside a pack of its base. Only a verification or a compaction finds that.
