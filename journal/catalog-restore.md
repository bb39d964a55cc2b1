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

## Details in release 0.3.0

The manual has a summary of these.

| Since the backup | After the restore |
| --- | --- |
| Copies moved, nodes joined | As they are now. A new node that did not answer is listed as `unknown-ID` until it does. |
| A node was removed | It is listed as down. Remove it again, with `--force` if another is down too. |
| A volume was attached elsewhere, or detached | As it is now. If its gateway did not answer, it is detached and fenced. |
| A volume or snapshot was created | It is kept. It has its name if a gateway exports it, and otherwise `recovered-NUMBER`. A tenant that such a name needs has no quota. |
| A volume or snapshot was deleted | Its record is removed. If a node did not answer, a deleted volume is detached and listed as unavailable; abort its revert, if any, and delete it again, with `--force` if that times out. |
| A volume grew | It has the new size, and each snapshot has the size of its time. |
| An import was interrupted | The volume is `importing`. Run `snapshot abort-import`, and import again. |
| A revert or a clone's copy was interrupted | It continues. A revert that had reached no group of a volume has not happened there. A consistency group's volumes that one command reverts are all reverted, or none. While two nodes that may know which are down, they can only be reverted again, also after a manager crash in the revert's first phase. |
| An attached volume joined or left a consistency group | As it is now. If the group would exceed 63 volumes, detached ones leave it, and the manager logs their names. |
| A migration began or ended | As the gateways report it. A destination that did not answer is fenced by `gateway fence`, or the next migration, resize or detach. So it is by `volume migrate --abort --force`, which is refused if the attachment has completed a migration. |
| A schedule ran | The run is not repeated. If its snapshot was deleted or lost its name, the schedule reports the run as not taken. |
| Schedules, protections, drains, maintenance, attachments of single snapshots, and the limits and consistency group of a detached volume | As in the backup. A recovered snapshot belongs to no schedule, and cannot be the base of an incremental import. |

Nodes that are down during the restore cost no data, whatever commands run meanwhile:

- A volume cannot be attached, snapshotted, reverted, resized, migrated or imported into until two
  copies of each of its groups have reported to the leading manager. Such a request waits, then fails
  with `too few copies`. `snapshot protect` and a change of its schedule take effect, but report a
  timeout.
- A gateway that did not answer may hold a grant that the catalog has lost. `gateway fence`, and the volume's next attach, detach,
  migration, revert or import, fence it.
- Without `--force`, neither is such a volume deleted, nor a snapshot of it, unless fewer than two of its
  copies can still exist.
- While two nodes that missed the merge have not reported, they may hold an unlisted volume or clone. Every
  deletion of a snapshot, also by a schedule, and their removal then need `--force`. So does the removal of one
  of three nodes that have not reported to the leading manager, and the deletion of a snapshot while three hosts have
  not reported since a release before 0.2.1 led.
- A new volume is listed once a gateway exports it, or two copies of each group have answered. Until
  then its copies are kept, and `status` counts them as unknown. A clone that is still copying also needs its
  origin listed. A gateway with such a volume keeps serving,
  and counts as down until fewer than two of the missing nodes are still down.
- A snapshot that was deleted since the backup is listed until its copies have reported. Cloning it times out, and the
  next merge removes the clone, or lists it as `failed` for you to delete. A clone that may have finished is `unknown`
  until two copies of each group have reported.
- A creation or resize that a former leader left unfinished waits while two nodes are down that may
  hold one of its groups.
- A node with an empty disk joins once half of the nodes have registered with the leading manager, or
  after 20 s once any has. If it still gets the id of a node that joined since the backup, the manager drains it when that
  node returns, and gives the id back. After 60 s it admits that node under a new id instead.
- If a group lacks a quorum because stores have new ids, also from release 0.2.0, the manager drains such a store and
  the holder of its former id, and exchanges their ids. That needs three other hosts. The store's process then exits
  with `the store has regained node_id`, and systemd starts it again.
- When the missing copies return, the leader merges again. Step 4 then applies again.

### A restore without the command

If etcd is restored with its own tools or from a disk image, the leader merges as soon as a node or gateway reports anything newer
than the catalog. The rules for nodes that are down hold even without a merge. These cases need the command:

| Since the backup | Without the command |
| --- | --- |
| A volume was deleted, and no node or gateway reports anything newer | It stays listed. If its gateway has missed the deletion, or one of its voters is down or has a stale copy, it also stays attached, and stops its consistency group's snapshots. Run `volume detach --force`, which reports a timeout, and then `volume delete`. |
| A limit was changed, and the gateway had not received the previous one at the backup | The previous limit returns. |
| A manager before 0.2.1 has led | `gateway fence` can miss its grants, and the origin of its clone can be deleted while the clone's nodes are down. |
