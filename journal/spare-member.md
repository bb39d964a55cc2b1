# The spare member

## The problem

A write commits on any two of three voters, so it is late when two devices stall together. That is 20
to 70 writes in a million above 10 ms in `storm`, with no failure. A queueing model gives 22, and none
with a fourth member that stores only the late writes.

## The design: acknowledge early, commit as before

The spare does not vote, and **the commit rule does not change**. An entry commits, and is applied,
only when two voters hold it durably. The spare adds an earlier state, **secured**: the entry is durable
on two hosts and every later primary will have it. A write is acknowledged once it is secured or committed.

A secured entry stays in the log tails until it commits. No voter can skip it, so the spare is never a
source for a fill, and gaps, retirement and space credits keep their rules.

### Membership

- `Membership.spare` names it, or none. The manager chooses it on a fourth host, creates it like a
  replacement member, and changes it with an ordinary generation, through a joint configuration. That
  has the previous one in `outgoing_spare`. It needs cluster version 2.
- A spare's id is never reused or reinstated. The manager deletes a replaced spare once the final
  configuration has committed, which commits every entry that it helped to secure.
- The **active spare** of a membership is `outgoing_spare` if it is joint, and `spare` otherwise.

### Hedging

When a write is uncommitted after the hedge delay, the primary **hedges** its log through the last index `n`:

1. It sends the spare every entry above its commit index (`SpareAppend`).
2. It sends each backup a `HedgeRequest` for `n`, and handles one itself.

It does not while its newest membership is joint or uncommitted, or an uncommitted entry is doubtful.

| Rule | A voter answers a `HedgeRequest` only if |
| --- | --- |
| H1 | Its log matches the primary's through `n`, in memory, and it has promised exactly the primary's term |
| H2 | That promise is durable |
| H3 | Its newest membership is durable |

It then raises its **hedged position** (`ReplicaMetadata.hedged_position`) to `n`, answers `kReceived` at
once, and answers `kDurable` when the entries and that record are durable.

Index `n`, of the primary's own term, is **secured** when all of these hold:

| Rule | Condition |
| --- | --- |
| S1 | The spare durably holds every entry from a committed position through `n` |
| S2 | One voter has answered `kDurable` for `n` |
| S3 | The primary and one backup have answered `kReceived` or `kDurable` for `n` |

A restart probe makes the primary discard the backups' answers, also those in flight. Only mutations
are answered early. Fences, snapshots, barriers and memberships are answered when they commit.
Elections are unchanged: by S3, each quorum has a voter whose log has the entry, unless it has restarted.

### The spare's log

It is a committed base position and the entries that follow it.

| Event | The spare |
| --- | --- |
| A term below its promise, or a restart that the manager's record has not vouched for | Refuses |
| `previous` is in its log, or below its base | Appends the entry, replacing any conflicting suffix |
| Otherwise, `previous` is committed | Drops its log, and takes `previous` as its base |
| Otherwise | Refuses |
| It learns of a committed position, from the primary or by asking the voters after a second | Drops the entries through it |
| `SealRequest` | Durably promises the term. It answers with its last position, and offers its entries to all voters. |

A spare that was rolled back, or whose journal ends in a damaged record, never stores or vouches again.
It reports itself as incomplete, and the manager replaces it.

### Restart

A restarted voter may have forgotten entries for which it answered `kReceived`. Its vote floor is the higher
of the previous floor and a **hedge floor**, and it takes no part until it has both. The hedge floor is
the lowest that any row gives. A voter is **intact** if the manager's record vouches for it and its damaged
position is known. An intact voter uses the newest membership of its own stored log, suspended
entries included. Any other uses that of the best log among the answers.

| Row | The voter is | Condition | Hedge floor |
| --- | --- | --- | --- |
| R0 | Any | The membership has no active spare | None |
| R1 | Intact | An answer has a later membership that is not joint | None |
| R2 | Intact | A primary answers, whose term is at least the voter's promise at the restart | Its last position |
| R3 | Intact | Every other voter answers with a hedged position | The highest, its own included |
| R4 | Not intact | Every other voter answers, and can vote | The highest of their vote floors |
| R5 | Any | The spare is sealed, and is vouched for | The spare's last position |
| R6 | Any | The spare is sealed and every other voter answers, unless both the spare and a voter are rolled back | The highest readable position of the four |

- A voter reports its hedged position, capped at the end of its stored log. One that is not intact reports
  none until it has a vote floor, and that floor from then on.
- The **seal** is one term above the voter's promise at the restart. For a voter that is not intact, it is one above the
  highest term in the first round of answers. It stops a primary that still counts a forgotten `kReceived`.
- A voter seals only after 200 ms, while no primary answers and its log is below its hedge floor or it has none.

**Adoption.** Any voter, restarted or not, appends an offered entry if its log contains the predecessor,
the index is above its commit index, and the spare's last position is above its own and of no lower a term than its
suspended entries. It first promises the term of that position and ends any candidacy. It acknowledges nothing.

**Doubtful writes.** An unreadable entry of the spare becomes a doubtful write on a restarted voter, by the rule for that
voter's own suspended entries. A voter's unreadable entry above its hedged position was never counted with the spare, so
the previous rules apply. At or below it, a silent spare counts as a silent voter.

### Reads

`CommitReply.position` and the watermark remain committed positions. An early reply also has a
`secured_position`, which the gateway sends with each read while it is above the watermark. A member serves the read only
if its log contains that position, and overlays the unapplied mutations through it from memory.

### Bounds

| Bound | Value |
| --- | --- |
| Uncommitted entries of a group that can be secured | 256, the window of an append stream |
| Entries of all spares on a node | 16 MiB, and none while its store is full or backlogged |
| Share of a node's entries that are hedged | A token bucket, refilled by commits |
| Hedge delay | Derived from quantiles of the node's recent commit latency, for each size class |
