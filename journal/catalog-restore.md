# Restoring an old catalog

## Problem

After etcd goes back a day, the manager would issue snapshot epochs, grants, generations and ids a
second time. A reused epoch is a snapshot with yesterday's contents. The next snapshot update would
delete the snapshots that it does not list, and gateways would drop the volumes created since.

## Options

Only the last was built at first. [The command](explicit-restore.md) came later, in addition.

| Option | Verdict |
| --- | --- |
| Own `catalog backup` and `restore` commands, which mark the catalog as old | etcd already takes consistent snapshots, and an operator who used those would bypass the mark. |
| Raise every counter by a margin | No reuse, but a snapshot update with a higher epoch deletes the unknown snapshots, and a group that has moved is never found. |
| Merge at every cold start | Needs no detection, but every manager restart would wait for the nodes. |
| Detect the rollback from the reports, then merge | Chosen. |

## Detection

A node's full report has each member's generation, epoch and grant, and a gateway's registration has
its assignments'. Any value above the catalog's proves a rollback. The leader marks the catalog and
steps down. Administrative tasks wait until every node has reported or timed out, because a nightly
schedule would otherwise fire before the first report. That delays a request by up to 3 s after a
failover, if a node is dead.

Two first attempts failed their tests:

- Gateways first reported only grants. One that registered before any node received the old
  assignment, and forgot the names of the later snapshots. It now reports epochs too.
- Only full reports were examined. An unknown member in a later report was deleted once the
  allocator had passed its id.

An independent check then found three more:

- A snapshot deletion alone raises no counter. The snapshot came back as a record, and a revert to it
  never ended. Reports now count their live snapshots.
- A resize that added no group left no trace on the nodes, so a later snapshot came back truncated.
  Snapshot updates now carry the volume's size.
- Managers on an empty etcd founded a new cluster, and every node and gateway that they refused
  exited. A process that has been registered now keeps serving.

## Merge

The merge is a pure function of the catalog and the inventories. Nothing on a node said which volume
a group belongs to, so each replica now stores a label: volume, group index, size and a clone's
origin. Without it, a detached volume that had grown would come back truncated.

A member reports its state with the uncommitted tail applied, since those entries may have
committed. For the same reason an adopted membership gets the next generation, and is committed
again.

Absence is evidence only when it is explicit. A snapshot record goes only if a group has passed its
epoch and lacks it, and a volume only if every node answered without it. The allocator
skips 2^32 ids, and members in that range are never deleted as garbage.

## State that only the catalog held

The first version documented that a restore forgets an unfinished import. That is a wrong answer: the
half-written volume could be attached. Going through every field of the catalog for the same kind of
fault found eight more. Each has a test in `restore_operations_test.cc` or `catalog_merge_test.cc`.

| State | What an old catalog did | Fix |
| --- | --- | --- |
| An import begun since | The volume could be attached half-written | The groups hold an import mark |
| An import that the backup has as not started | Same grant, so no rollback was noticed. `abort-import` then restored nothing | The mark's version is rollback evidence |
| An import that ended since | It was reopened, and a resume skipped records that had been undone | The same. Import requests now wait for the first reports, like other requests |
| A revert that reached only some groups | Groups that had finished, or were newer than the snapshot, reported no revert, so the rest kept their later data | The fence names the snapshot in every group, and a group with an older grant counts as unfinished |
| A snapshot that was pending in the backup | A new leader abandoned every pending snapshot, and so deleted an acknowledged one. A nightly etcd backup beside a nightly schedule makes this likely | It is kept if every group had already cut it |
| A snapshot whose copies missed the merge | The gateway's report raised the epoch without a record, and the next update deleted the snapshot | `incomplete_merge` holds back updates until a second merge |
| An epoch issued while all that is ahead is down | The new snapshot showed older data | A volume needs reports from two voters of each group first |
| A clone with one stale member, or a volume that had moved to silent nodes | The record was erased, and in the first case the copies too | A known volume is erased only if every node has answered |
| A protection or a higher keep count | The restored schedule deleted the snapshot | Retention pauses until the schedule is set again |

A recovered snapshot also had the volume's later size, so each cut now keeps the size of its first
update. A migration that ended, a fenced gateway and an unfinished clone were right already, and got tests.

### The import mark

| Option | Verdict |
| --- | --- |
| The importer's own fence says "import" | It precedes the comparison with the base. A restore at that moment would offer an abort that overwrites a volume which the import was about to refuse. The end would still need a second mechanism. |
| Treat a newest grant without a gateway as an import | A detach looks the same. |
| The manager commits a version in `SnapshotUpdate`: odd before the first write, even before the end | Chosen. Every group has it, so any quorum decides, and the gateway's code is unchanged. |

The end of a successful import travels in the update that takes its snapshot, so an import costs one
more commit in each group. The mark has the base's epoch but not the stream's identity, which would put
strings into every group's head. So a recovered import can be aborted but not resumed.

### Silent nodes

| Option | Verdict |
| --- | --- |
| The merge waits for every node, with an override | A node removed since the backup would block it, and the override would bring the faults back. It also does nothing for a rollback that no running process reveals. |
| Decide for each volume, by quorum | Chosen. Any committed entry is on one of two voters, if reports include the uncommitted tail. |

The rule holds after every failover, because a leader cannot know that its catalog is current. It
delays only requests that needed the same quorum to finish. An interrupted revert now continues under
its own grant, not one 1,000 higher: with a stale member's report, the higher grant would have reverted
a volume that had been written since. An incomplete merge keeps the grant for the same reason. A review
found that the margin was then never added, so a silent gateway stayed unfenced. The repeated merge now
adds it.

For a consistency group's revert that reaches no group of one volume, see [bug-group-revert-after-restore.md](bug-group-revert-after-restore.md).

## Limits and names after a merge

Only a gateway reports a volume's consistency group. So if one volume left a full group and was detached,
and another joined, the merge produced 64 volumes, and the next snapshot aborted every manager in turn. The
merge now removes the excess, starting with detached volumes whose grant has risen since the backup.

The same code had three more defects. A group lost its name if a volume with a lower id had joined. A volume
that had left got a group of its own. A `recovered-N` name could equal an existing one.

To find what else a catalog can do to a manager, a test changes one random field of one record and then sends
14 requests. Reading the code had suggested ten checks. The test found three more crashes in its first 800
seeds: an origin or revert reference without a volume, and a pending group change of a detached volume.

A check can itself stop a cluster, so the loader refuses only values that would crash the manager. A zero
node capacity was in the first list, and was dropped for that reason. Duplicate names and oversized groups
start a merge instead, so a catalog that 0.1.0 has restored repairs itself.
