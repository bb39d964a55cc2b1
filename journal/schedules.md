# Snapshot schedules and space accounting

## Schedules

A nightly run covers 12,000 volumes and takes seconds, so a manager can fail in the middle of it.

| Option | Verdict |
| --- | --- |
| cron and a script | Not built. It is a single point of failure, and retention by name pattern can delete a manual snapshot. |
| A progress record for each volume | Not built. It adds 12,000 catalog writes to each run. |
| Name each snapshot after its due time, and record the run once it has succeeded | Chosen. A repeated run finds what exists, and does the rest. |

Retention selects by the schedule's name in the snapshot's record, and counts ready snapshots, not
age. By age, a week of failed runs would delete the last good snapshot.

A run is two ordinary administrative requests, so it has their pacing and their handling of
consistency groups. On a shared 32-core VM with 8 nodes, from the due time until the run is recorded:

| Volumes | Creating | Creating, then deleting as many |
| --- | --- | --- |
| 10 | 0.24 s | 0.22 s |
| 12,000 | 5.1 s | 9.8 s |

The first row is the scheduler's polling interval of 250 ms.

## Space

Operators ask two things: which volume holds the space, and which snapshot to delete.

| Option | Verdict |
| --- | --- |
| A counter for each snapshot, in heartbeats | Not built. 100,000 groups with 3 copies and 7 snapshots are 2.1 million counters. A deletion also moves versions between its neighbors' counters, which needs a scan anyway. |
| One more counter for each replica | Chosen for volumes. The store already had it, and a report grows by at most 6 bytes. |
| A query on request | Chosen for snapshots. |

A version is exclusive to a snapshot if it is above the previous snapshot's index and replaced by the
next one's. That is the [change query](backup.md) with one more lookup, so it has the same bounded
steps, and needs no state. Epochs that share a cut have no exclusive version.

`snapshot usage` of three snapshots took 30 ms for 64 MiB, which is the command's start, and 79 ms
for 4 GiB with 50,000 scattered writes. It makes two passes for each snapshot, so it grows with their
number. The end-to-end test checks that a deletion frees exactly the predicted bytes.

## Details in release 0.3.0

The manual has a summary of these.

### Schedules

```
steadydisk snapshot schedule set NAME (--all | --volume VOLUME... | --consistency-group GROUP)
                                 --every INTERVAL [--at HH:MM] --keep COUNT [--repository NAME [--keep-backups COUNT]]
```

Times are UTC. A run takes the snapshot `NAME-YYYYMMDD-HHMMSS`, named after its due time, and cuts
consistency groups together. It then deletes the schedule's own snapshots of each volume beyond the
newest `COUNT`. It never deletes a manual snapshot, and leaves one whose deletion is refused for a
later run.

- The leading manager runs the schedules. After a failover the new leader finishes an interrupted
  run. After an outage it makes only the latest missed run.
- A run that fails for some volumes is repeated for those every 30 s. `status` names the schedule,
  and `schedule list` shows the error. A volume that gets no new snapshot loses no old one.
- A run never adds to a consistency group in which one volume already has its name. A volume that
  was created there since waits for the next run. The run fails for any other that it omits, and for
  a snapshot of its name that it has not taken: a manual one, or one from a clock that was ahead.
- After a catalog restore, a schedule deletes nothing until it is set again. A run that was due by
  then fails for a volume with a new `recovered-N` or a since deleted snapshot, which may be that run's, and for its
  consistency group.
- A higher `COUNT`, or `schedule delete`, also stops the deletions that a run has yet to make.
- A run also fails if none of the named volumes exists, or the consistency group is empty.
- `schedule delete` keeps the snapshots. A later schedule of the same name adopts them.
- A cluster has at most 1,000 schedules. One keeps at most 1,000 snapshots, and names at most 1,000
  volumes.

### Deletion

| `snapshot delete` is refused while the snapshot is | `--force` overrides it |
| --- | --- |
| Read by `export`, `diff` or an unfinished backup, or is their base | Yes |
| Open over NBD, or the base of a selected bitmap | Yes |
| Protected, attached, the base of an unfinished import, or a standby's recovery point | No |

A command's hold ends once one leading manager has had no renewal for 60 s: the command is killed, cut
off, or blocked on its output for that long. An NBD client counts while its gateway is silent. One that
begins during a deletion of many snapshots keeps its own. A reader whose snapshot is deleted fails, and never gets other
data.
