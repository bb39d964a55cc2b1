# Replication

## Problem

A write above 10 ms times a database out. Devices stall for 20 ms, one host in a hundred is slow,
and hosts die or pause without closing their sockets. Write-all replication shows every one of
these to the client, and lease-based failover waits seconds. The starting design answers with a
primary-copy log for each group, commit on any two of three, and takeover on request. This entry
records where the implementation departs from that design, and why.

The protocol itself is in [docs/internals/replication.md](../docs/internals/replication.md). The departures below were
decided by reasoning, before any code ran. What the simulator and the model found later is in
[bugs.md](bugs.md).

## The best log wins the election, instead of being fetched

The starting design lets any backup collect promises and then adopt the best log among them, as
Viewstamped Replication does. That needs a transfer of entries inside the election, and it has a
hazard: the promises must form a majority of every configuration in the *adopted* log, which the
candidate learns only afterwards.

We use Raft's rule instead: a voter refuses a candidate whose log is worse than its own. The cost
is a redirect when the client picks the backup that is one entry behind. The pre-vote finds that
out from memory, so the redirect costs one round trip and no durable write. The primary sends each
entry to both backups in the same loop iteration, so their logs usually agree anyway.

One race remains. A primary that is slow but alive keeps appending between the pre-vote and the
vote, so the candidate's log falls behind again. A voter therefore promises the term even when it
refuses the log. That freezes its log, and the next attempt succeeds.

A candidate's own vote counts only once its promise is durable, but it does not need that vote if
both others grant theirs. So a takeover, like a write, never waits for the slowest device.

## An incomplete member may lead

The starting design has a candidate fill its gaps before it leads. With an 8 GiB group and a
replacement that is one second old, that is a failover of minutes whenever the replacement has the
best log.

The primary turned out to need no blocks. It assigns indexes, checks sequence numbers, and sends
its *state* to members that lag. Reads go to any member that holds the block, and fills to any
member that covers the gap. So any voter may lead, and the rule is gone.

## Gaps are a set of intervals, with no per-extent marks

First idea: one interval for each member. A counterexample on paper killed it. B skips (10, 20] and
later (50, 60]; C skips (30, 40]; then the only complete member is destroyed. Every committed write
is still on B or C. With one interval B's gap is (10, 60], so it cannot supply (30, 40], and C
cannot supply all of B's gap: the group deadlocks with all its data present. With a set, each fills
from the other.

The starting design also marks extents as filled, so that a member can serve them early. The other
two copies serve those reads anyway, so we keep only a cursor, for resuming. The read rule becomes
one line: no gap lies between the version held and the index being read.

A skip must not discard entries that the member has acknowledged. Such an entry may be committed on
exactly two members, and the member may never have heard so. The installed state carries the term
history, from which the member finds those entries and applies them first. A retired member learns
its commit index the same way, from the probe of the member that wants to fill from it.

## An old disk keeps its identity, and gets a vote floor

The starting design makes a rolled-back store rejoin as new members, and has peers remember each
store's highest journal position. Two things argued against it. Rejoining copies everything again,
though the old disk is a consistent earlier state that a catch-up repairs. And a damaged journal
tail needs a second mechanism anyway, in which the member asks its peers.

One mechanism now serves both. After every restart a member asks the other voters for their terms
and logs, promises the highest term, and votes only for logs at or above a floor. The manager's
record decides only whether a silent voter may be waived.

The first version of the floor was always the best *last* position among the answers. That can
block a healthy group for good: a member restarts, hears of an uncommitted entry that only the
primary has, and the primary is destroyed. No surviving log reaches the floor. For a store that the
manager vouches for, the floor is therefore the best *commit* position, which every legal election
reaches anyway.

## Space: refuse when any voter is full

The starting design admits writes against the space credits of a commit quorum. The third member
then keeps receiving entries that it has no room for, and needs a way to refuse some and accept
those that a commit depends on. We refuse a write when any reachable voter is above 95%. The last
2% is for entries already in flight. This gives up writes that two members could have stored, but a
write is never silently left with two copies because of space.

## Waiting for all three copies

`wait_for_all_copies` exists only to show that the benchmark detects the customer's problem. One
full-size `bench storm` of each at `a1e3dc5`, on an idle machine:

| | Any two | All three |
| --- | --- | --- |
| Idle write p99, ms | 1.08 | 10.4 |
| Idle late disk-seconds | 0.3% | 35% |
| Storm write p99, ms | 1.26 | 1,043 |
| Write p99 over the rebuild, ms | 2.12 | 1,589 |

The queueing model predicted 6.0 ms and 40% when idle. In the storm, writes wait for the stopped
node until it has lagged for a second, and the gateways' takeovers restart that second.

## Details in release 0.3.0

The manual has a summary of these.

### Writes

```
gateway            primary              backup 1            backup 2
   │── write ────────►│── entry ───────────►│                   │
   │                  │── entry ────────────────────────────────►│
   │                  │ durable             │ durable           │
   │                  │◄─ acknowledgement ──│                   │
   │◄─ committed ─────│                     │                   │ durable
   │                  │◄─ acknowledgement ───────────────────────│
```

The primary assigns `(term, index)`, sends the entry to both backups and stores it, all in
parallel. The entry commits when any two voters hold it durably, whether or not the primary is one
of them. Only an entry of the primary's own term commits by counting. If two devices are late, the
spare supplies the second durable copy, and the write is answered before it commits.

A member applies an entry once it is both committed and locally durable. The commit index travels
with the next entry, with a reader's watermark, or in a **notice**. A notice waits for another message
to that node: for at most 4 s after an 8 KiB write, and proportionally less after more blocks. That of a
snapshot, fence or membership leaves at once. A backup does not answer a notice. The sender repeats its
recent notices when it loses the connection.

A restarted member without peers serves only the snapshots that it has durably applied. So a backup acknowledges that for
each `SnapshotUpdate` with a live snapshot, and the primary answers the update once all voters have. It waits at most 100 ms, and not for a lagging or disconnected backup.

A backup answers on the connection that carried the entry. If it is about to send its own entries to
that node, the acknowledgement travels with them instead, so acknowledgements can arrive out of order.

Mutations carry contiguous sequence numbers. The primary appends only the next one, so a resent
mutation applies at most once.

### Space

A primary refuses a write if its own store or that of a backup is full, and
a trim that can add metadata if one is exhausted. It ignores a backup that is disconnected or has lagged for a second. A
refused number is resent as an empty entry, and the client gets `ENOSPC` when that commits.

An entry that cannot commit blocks the trims, fences and deletions behind it, so each store keeps a
**reserve** for such entries:

- A backup uses its reserve only for an entry that it has refused once and that is still
  uncommitted. It skips the others, as a lagging member does.
- All primaries of a node share a **credit** for each peer: a tenth of their store's reserve, up to
  32 MiB, of uncommitted data. A write waits until a quorum has credit for it. In a joint
  configuration, a backup that has stored the whole log is not charged for it.

With one of `n` nodes unavailable, at most `2 * (n - 2)` credits wait for one backup. Among stores of
equal size, the reserve covers that for 6 nodes at any size, and for 1,000 nodes at 4 TB. Only freed
space restores a used reserve. Credits count data, not metadata.

### Clones and reverts

A clone's **base** is its versions with index 1, the index of a group's initial state. Each member
copies them for itself from the origin's snapshot, and until then lists the blocks that it lacks in
its read replies. When three voters have reported a durable copy, the manager commits `BaseCopyEnd`
and releases the snapshot. From then on a missing base is an ordinary gap.

A fence can name a snapshot to revert to. The primary then appends a write or trim for each block
that has changed since, in ascending order. The end of the last one is the replicated cursor from
which the next primary continues.
