# A torn write while a host is missing

## The problem

A batch writes its record and its data in parallel, so a power loss can leave a record whose data is
unreadable. Recovery could not tell that from an acknowledged write that was corrupted afterwards, and
made the entry the member's vote floor. If the other survivor lacked the entry, only the missing host
could reach that floor, and the group never elected a primary. The documented remedy failed too:
`node remove --force` counted only voters of the catalog's generation, which cannot commit without a
primary.

The random simulator never met this, because every host returned at the end of a round.

## Options

| Option | Verdict |
| --- | --- |
| Write the data, and then the record | Removes the ambiguity, but doubles every write's device latency. |
| Call every unreadable entry of the last batches torn | Almost always right, and returns older data when it is not. |
| Fingerprint each sector, and call a wholly different sector torn | A misdirected write looks the same. It also costs a second hash of every write. |
| Keep each free slot's old checksum, and log it with the write | Sound, but 1 GiB of memory per TiB and a cache miss per block. |
| Read a slot before writing it | Sound, but one more device operation per batch. |
| **Learn the old checksums during recovery** | Chosen. The replay releases those versions anyway, so the write path and the format are unchanged. It proves most tears, not all. |
| For the rest: drop the entry, and log the doubt in the new term | A returning host that had applied the entry has then diverged, and cannot be a source for the one intact copy. |
| For the rest: a doubt in the group state, with no version | Keeps the previous version on three copies. But reads, clones, reverts, change queries, trims and salvage would each need a new case. |
| For the rest: an uncorrectable write of zeros at the entry's position | Needs no new format, but frees the previous version. A host that is merely a minute late would then cost a block that the old stall preserved. |
| **For the rest: the same, carrying the previous contents** | Chosen. Every consumer already handles a corrupt version, and the doubt is reversible. |

Only the chosen two were built. [The rules](../model/README.md#doubtful-writes) are in the manual.

## What each part gains

A store of 256 MiB took 12,000 to 16,000 writes of 8 KiB to a range of 16 MiB, and lost power during the
last, 300 times for each row. The simulated disk also tears sectors within a block, which no block
checksum can prove.

| Unreadable entries that recovery proved torn | Record sectors and zeros only | With the released versions' checksums |
| --- | --- | --- |
| No snapshots | 19 of 76 | 70 of 76 |
| A snapshot replaces the last every 4,000 writes | 19 of 77 | 61 of 77 |

A slot that was freed before the start of the checkpoint log has no known checksum, which is the likely
cause of the lower share with snapshots.

`PowerLossTest` cuts the power of all hosts under 2,500 writes a second to one group, and keeps one voter
down. Its six variants add a surviving gateway, a second power loss, a membership change, a rebuild and a
survivor with gaps. It runs 3 seeds of each; these figures are from 200.

| Code | Groups that stalled | Runs with blocks in doubt |
| --- | --- | --- |
| No proof and no substitute, plain variant | 10 of 200 | |
| Proof by record sectors and zeros, and the substitute | 0 of 1,200 | 9 of 1,200 |
| Also the released versions' checksums | 0 of 1,200 | 1 of 1,200 |

The last two rows ran at different commits, so they do not share their schedules. In the last, three runs
first failed because the test judged a read by the writes acknowledged at its end instead of its start.

## What the first design got wrong

These were found on paper. Most are now a seeded bug or a rule of `log_damage.pml`, whose search also
passed with three terms (24 million states).

- **The resend.** A surviving gateway resends the write, and the primary would acknowledge it as a duplicate
  of a substitute that lacks its data. Rewinding the sequence number would stall a gateway that already has
  the acknowledgement. So the group's head lists the doubtful writes, and a resend of one is appended again
  until a later write overlaps it.
- **The successors.** Recovery used to truncate them. They may be acknowledged and intact, and a second power
  loss must not lose them, so they stay in the store and the unreadable entry is replaced in place.
- **The restart record** was cleared when the log reached the floor in memory. That was safe only while a
  torn entry set the floor again. It now waits for the durable index.
- **The term history** has 32 terms. A host that returns later could not learn that its entry had committed,
  would answer that it lacks the write, and the others would restore older data. Probes and installed states
  now include the doubtful positions.
- **An inline batch** is acknowledged before its slots are written, so its unwritten slot proves nothing.

## What a review found

Each was reproduced before its fix.

- **Zeros were proof.** A test on a running cluster zeroed one slot of an acknowledged write. Recovery took
  the slot for unused and dropped the write, which the released version kept. The assumption that corruption
  never restores previous contents is false for zeros. New data files, which are written in full anyway, now
  get a fill pattern, and so does the simulated disk. The tables above predate this. On a block device a tear
  in an unused slot now takes the doubt path, at a rate that was not measured.
- **An early loss report dropped the entry**, so the result depended on whether the operator acted within
  15 s. A member with suspended entries now ignores the report. Substituting at once would save up to 15 s,
  but that time lets a surviving gateway resend the data. The cost is that an unprovable tear together with a
  lost disk always loses those blocks. The simulator met that in 1 of 2,500 seeds.
- **A resend was acknowledged with one real copy**, in three ways:

  | Cause | Fix | Rejected without being built |
  | --- | --- | --- |
  | The position commits with one substitute and one original, and the holder of the original leads later | Doubt notices, which are empty mutations and need no new field | Doubts in vote replies: the voter may lack the record too. Notices after the barrier: the barrier can commit alone. |
  | A member that had applied the write returns and leads, so no primary ever has the substitute | The primary appends the resend again | Waiting for the repair blocks a takeover behind a fill. Appending every inherited resend doubles the writes in flight at each takeover. |
  | The resend is refused, and the cumulative reply to the next duplicate acknowledges it | The gateway ignores replies after a refusal | Exempting resends from admission breaks the bound on the reserve. |

  The model missed the first because it checked `two_copies` only at a position's first commit, not at the
  write's first acknowledgement. The counterexample needs three terms, whose full search passes with the
  notices (24,408,697 states).
- **A message with a doubt aborted a node** at cluster version 1, in the store's format check. Members now
  refuse it, and refuse a client's doubt at any version.

## Reaching doubts in the random simulator

A doubt needs a write that exactly one survivor holds, unreadably, while the missing host is in its group.

| Method, in seeds with a site power loss and a corrupt survivor | Doubtful writes in 100 seeds |
| --- | --- |
| Corrupt a random survivor's latest writes | 0.7 |
| Stop half of the nodes first, and corrupt unapplied writes | 2.3 |
| Stall half of the disks, and cut the power only once such a write exists | 8.7 |
| Search for longer, let stalled disks drop their queues, and mostly avoid inline batches; with spares | 48 |

Default seeds now have about 2 in 100. Three in ten hosts that leave a doubt return with an empty disk.

Seed 5,022,893 at ca3760f had an unprovable tear and a removed disk, and failed the health check. The checker was
wrong: the survivor cannot tell that history from an acknowledged write that rotted, so the previous data could
break P2. The simulator now records the unreadable entries in the stores, and accepts the loss of only their
blocks.

The new seeds found an avoidable loss. If the block's previous version was corrupt on the same node, the substitute
had no previous data, although the other survivor's copy was intact. The member now repairs it first.

They also lost blocks that two unreadable writes overlapped, since the later substitute had no previous data.
That was first taken for a documented limit, and the checker was changed to accept it. That was wrong. It needs
no corruption: a lagging backup can tear an acknowledged write and its successor, as at the end of a database's
log, and the substitute then destroyed the two intact copies. `OverlappingDoubtTest` reproduces it. A member
now stores no such substitute until the silent members are reported as lost. The group waits instead, which an
operator can end. The simulator waives its liveness check in 11% of the `tail_rot` seeds for this, more than
need it.

## What remains

- A group waits for a missing host if a torn write's previous data is unknown. A member could instead fetch
  the earlier of two overlapping writes from the other survivor's log.
- Before this change, a host that returned with an empty disk ended the stall and dropped the entry. Now,
  after the first 15 s, it turns a doubt into a lost block. Older data is never returned, and `volume salvage`
  has the previous contents, but only while a member that received the substitute exists.
- A write that had two real copies at its commit can lose one before its resend is answered. The primary
  stores it again only if it has applied it and has no gap there. Otherwise this equals corruption just
  after the acknowledgement.
- A substitute needs free slots. A member whose reserve is used up keeps its entries suspended, and a loss
  report no longer ends that. This case has no test.
- A restart with no manager and one voter down still waits. The other survivor cannot know that the two did
  not commit without it, and the restarted disk may be older than that commit. The gateway's watermark covers
  its own writes, but not the fence that would have ended its attachment.

The first option was [chosen later](bug-torn-log-tail.md), and several of these rules [gave older data](bug-unreadable-copies.md).
