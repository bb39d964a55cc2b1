# A random test of backups

**Problem.** Most lost backups of release 0.3.0 needed a fault of the repository at one request of a prune, or two commands in a rare order. The simulator has no S3 server,
and each system test had one fixed order.

**Design.** `faults.random_backups` runs two real sites, each behind its own proxy of one MinIO. A third cluster without faults lists and restores. The model keeps every
state of each volume, and an interval of a logical clock for each backup and prune. An operation with an unknown outcome may have had its effect, so no verdict depends on timing.

**What failed.**

- Random faults alone met the one harmful listing of a 0.3.0 prune too rarely. A seed that failed once passed in the next run, since a seed does not decide the timing.
- A step that gave each of a prune's first five listings each fault still passed on 0.3.0. A prune lists one group commit for each backup, which used up the five.
  Most faults now match only the listings of lineages, and 0.3.0 loses confirmed backups at the first kind of fault.
- A failed command first only ended a seed's steps, so a cluster that refused everything would have passed. It now fails the seed.

**Limits.** The repository is a bucket without locks, the volumes have 512 KiB and no encryption, and no node fails. A catalog restore never crosses a promotion.

**Result.** 35 seeds of 40 steps passed on development commits of 0.4.0, with 1,264 restores, 121 promotions and 60 catalog restores. They found no bug.
