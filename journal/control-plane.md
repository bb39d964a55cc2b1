# Control plane: leadership, durability and reconciliation

## Problem

etcd fences a former leader, but nodes and gateways do not. So every message of a manager must stay
correct when it arrives after a failover, and none may describe state that a failover can lose. The
manager must also replace 750 members in about 100 ms while it holds 400,000 groups.

[fleet-scale.md](fleet-scale.md) has what changed when this met real CPU time at that size, and
[manager-failover.md](manager-failover.md) how a standby prepares to lead.

The rejected options below were rejected by reasoning. Only the chosen design was built.

## Leadership

An etcd lease needs a keep-alive stream and a second mechanism in the simulator, and a transaction
still has to compare a key. So there is only the key. Every transaction is conditional on the leader
key's revision and rewrites it with the next sequence number. That one write does three jobs:

- It renews leadership. A standby takes over when the revision has not changed for 2 s.
- It fences a former leader.
- It resolves an ambiguous commit. The writer resends the same transaction, so at most one copy
  commits. If the condition then fails, the key's value shows whether a copy or a rival changed it.
  Reloading the catalog after each timeout would also be safe, but drops every connection.

The cost is one transaction in flight at a time, with at most 127 changes.

## Durability before effects

| Option | Verdict |
| --- | --- |
| Commit, then apply in a callback | Every operation needs a lock or a second validation |
| Keep a durable and a speculative copy | Twice the memory, and each reader can pick the wrong one |
| Apply at once, and hold back output until the change is durable | Chosen |

Changes commit in order, so the durable catalog is always a prefix of the leader's history. Ordering
alone keeps most invariants: stripes precede their volume, and the flag that requests a snapshot
update precedes the deletion. A leader that cannot commit is destroyed with all that it held back.

Groups are stored eight to a record. Creating a 64 GiB volume then takes 3 changes, not 10.

## Reconciliation

No workflow is stored. One function compares a group's record with its members' reports and takes
the next step, so a new leader needs no recovery code. Events put groups in one of two queues, and
repair precedes fences and snapshots. A step takes at most 32 actions every 2 ms.

In simulation, with 400 fake nodes and an etcd round trip of 5 ms, creating 12,000 volumes of 8
groups took 9.6 s of virtual time. Snapshotting them all took 6.0 s, which is that pacing limit.

A group is *unsettled* from any event until the reconciler finds it complete. Status assesses only
those groups, at the time of the request, so it cannot lag behind the queues.

A group without a primary counts as degraded and gets a barrier. Only a primary notices that a
member has missed entries, so after a restart of all three, "complete" reports prove nothing.

The first version kept a killed node "up" until its timeout, so status said `ok` for half a second
after a kill. A closed connection now makes the node's groups degraded at once. Replacement still
waits for the timeout.

## Identity

A restarted node and a duplicate look alike: one name, a new session. The newcomer waits. It is
admitted when the holder's connection closes or falls silent, and refused if the holder is still
heard 2 s later.

A node record keeps its last four sessions. Otherwise a delayed registration of a dead process would
change the start count of the live one.

[catalog-restore.md](catalog-restore.md) covers a catalog that has gone back in time.
