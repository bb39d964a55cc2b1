# Backup jobs and workers

## Problem

The [repository](repository.md) was a library. It needs an owner that numbers a lineage's jobs, runs one at a time, and uses only a
successful backup as a base. 12,000 volumes need that without scripts, through failovers, and without an administrator's credential on each transfer host.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Decision | Alternative | Reason |
| --- | --- | --- |
| A running attempt has a thread and an event loop, and runs the blocking code of export and import | An asynchronous transfer job | The library and libcurl block anyway, and the import's fencing and resumption stay in one place. A thread [keeps its connections](backup-cost.md) for the next attempt. |
| The manager assigns jobs in replies to heartbeats | Workers poll with administrative requests | Each such request commits to etcd and is audited, even when idle. |
| An attempt is in the catalog, and outlives its leader | Requeue at a failover | A backup cannot resume, so a failover would repeat every running transfer. |
| A listing is a job too | The command reads the repository | Only workers then need credentials and mounts, and the API gets the same answer. |
| The catalog has only each lineage's newest backup | A record for each backup | 12,000 records instead of 360,000, and no second list that can disagree. That proved [too little](bug-prune-trusts-listing.md). |
| A lineage is named HASH-CLUSTER-VOLUME, with the hash of the volume's name | A random name | A restore in a new cluster needs one listing. Two digits of the hash give 256 shards for pages and verification. A restored catalog derives the same names. |
| A worker's request names its attempt, and gets tickets for that job's volumes | The role `backup`, plus imports | A worker that could import could overwrite every detached volume. The check also stops a cancelled transfer. |
| Jobs run by deadline: a schedule's is its interval | First in, first out | A nightly run of 12,000 would delay a 20-second schedule. Nothing is preempted, so long jobs can still fill all slots. |
| Only running jobs hold a lineage | A queue for each lineage | A backup that retries in a full repository would block the prune that frees it. |

**Job numbers.** A number is the attempt's id plus the lineage's offset. Each leadership skips a random 2^32 to 2^40 ids, so a restored catalog
reissues none. But its ids can be lower than the lost catalog's, and the repository then fences the job. The worker reports the highest number, which becomes the offset.

## Measurements

[backup-cost.md](backup-cost.md) has the later figures. These first ones are single runs with TLS, on a machine that compilers
saturated. The idle write p99 was 8 ms at scale 0.1 and 22 ms at 0.05, so the ratios establish little.

| Scenario | Result | Target |
| --- | --- | --- |
| `backup --scale 0.1` | Write p99 2.3 times idle, and 3.5 times during the first backup | 1.25, missed |
| The same | First backup 3.2 s. Largest standby lag 7.1 s, with a backup each 6 s. The worker used 0.35 cores. | 120 s and 60 s, at full size |
| `backup --scale 0.05` | 5.0 and 6.5 times idle. The run then failed: the restores of its sample, 16 of 18 disks, filled the cluster. | |
| `backup-speed --scale 0.25` | Backup 285 MB/s, export 461 MB/s | Equal, missed |
| The same | Restore 268 MB/s, import 209 MB/s | Equal, met |

A backup read nothing while it stored a pack, and grew each pack by reallocation. It now stores one pack while it fills the next, in a reserved buffer.
The gain of neither change has been measured. In a local cluster the worker has the priority of the nodes, whereas its systemd unit has a tenth of their weight.

## Mistakes

Independent reading and testing found these in the first version:

- Damage cleared the base only if it was reported for the newest backup. After `verify` had failed for an older one, every later backup inherited the bad pack and was listed.
  Now any damage since the last full backup clears it, also for an increment that is running.
- `verify` passed after the newest manifest or its group's commit was deleted, since it checked only what it listed. It now gets the catalog's newest ids.
- `prune VOLUME@SNAPSHOT` removed the backups of two volumes that had had that name.
- A schedule's new job replaced the waiting one with a later deadline, so too few workers starved the same volumes in each run.
- Repeating `repository add` without `--lock` ended object lock.

## Limits

- A lineage's record stays in the catalog until its repository is removed, even after its last backup is pruned.
- A scheduled prune reads each of the lineage's manifests twice, and `verify` reads each backup whole, although they share packs.
- A consistency group's volumes are transferred one after another.
