# Restoring an old catalog

## Problem

After etcd goes back a day, the manager would issue snapshot epochs, grants, generations and ids a
second time. A reused epoch is a snapshot with yesterday's contents. The next snapshot update would
delete the snapshots that it does not list, and gateways would drop the volumes created since.

## Options

Only the last was built.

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
epoch and lacks it, and a volume only if all its recorded nodes answered without it. The allocator
skips 2^32 ids, and members in that range are never deleted as garbage.
