# A returning member discarded an acknowledged write after 32 takeovers

**Found by** an independent tester (a model) of replication. A code review found the second half.

## How it showed

Members P and H commit a write, and H stops before it learns of the commit. G has skipped the write and is still
filling. After more than 32 takeovers P's disk is destroyed, and H returns. H discards the write. G's gap never closes,
so all older blocks of the group stop answering too.

The opposite mistake: a member that has applied an entry which the group dropped is refused only while the history
reaches its commit position. After 32 terms it rejoined, served that entry and supplied it to fills.

## Cause

Only the term history tells a member which entries of its tail are committed. Applying an entry dropped the oldest of
32 terms, whether or not a member still depended on it. `install_state` then took an unknown term for an uncommitted
entry, and `contains_position` for a match.

## Fix

Applying an entry drops no term. A `HistoryTrimmer` does, outside the latest 32, and only on proof:

> A member drops a term only if it and one other member have durably applied all of the term's indexes, without a gap
> and without a pending repair at or above them.

The proof is the reply to a fill probe with a nonzero `minimum_term`, which the receiver answers after a sync.

Why that suffices:

1. A history comes from applied entries and from installed states. So, by induction, any index whose term it lacks
   was durably applied by two members. Neither is the member that has this index in its tail.
2. A member keeps an applied index until it is deleted, which waits for three complete voters.
3. At an install, a committed entry of the tail is therefore either in a known term, and applied, or is held twice
   elsewhere. No install is refused, so no quorum waits.
4. Without a primary, or for a retired holder, a member with the gap sends the history in its fill probe. Its history
   has the term by 1, also if it is a replacement that joined any number of terms later.

Terms are dropped from the middle too, or one open gap would let the history grow without bound. Term 0 marks such a run,
as it already did in fill probes.

While a member is silent or has diverged, the others also keep the 48 oldest terms that it is not known to have passed.
Its log normally ends among those. It then keeps its tail as a third copy, and a divergence is detected after any number of terms.
**This part is not a proof.** It lapses on a full store, for a second member that falls silent over 16 terms after the
first, if over 16 terms pass between two rounds of probes, and if a restart replays over 16 dropped terms. Only in those cases
can a diverged member still rejoin, and a divergence itself takes two faults. The same holds for a tail entry whose two
applied copies both rot later.
Release 0.3.0 [closes](bug-unknown-term.md) the cases of a diverged member.

## Rejected

| Design | Why not |
| --- | --- |
| Only a member with a gap keeps its terms | If it is silent, P's install makes H discard the write. One lost disk then loses it. A later replacement never gets the term. |
| H refuses an install while a term is unknown | It cannot tell a silent complete member from a silent incomplete one, so an ordinary outage stalls the last quorum. |
| Count a member with a pending repair as a holder | Its fill may have stored a placeholder for P's corrupt copy. The simulator lost such a write in 1 of 1,500 seeds, in a build that keeps one term instead of 32. |
| Record a drop as a `TruncateLog` above every index | Earlier releases ignore it, but it changes the meaning of a record, which needs a new format version. |
| Record a drop as an `InstallState` | That needs an empty tail, which a busy backup never has. |

## Formats

None changes. A drop has no record: the replica's next checkpoint image persists it. A replay can therefore give a
longer history, which is safe. 0.1.0 and 0.2.0 drop one term for each new one as before. They accept a longer history, and answer the probe with their
commit position after a sync. A group is protected once all its members run this release.

They take term 0 for a mismatch, which is safe but not live. If its commit position lies in a dropped run, such a member
refuses the primary's state until the terms before the run are dropped too. It also refuses a watermark there. A run exists only while a
member has been silent for over 48 takeovers, or has had a gap for over 32.

## No fix exists for a history that is already cut

Take two executions under 0.2.0. In both, H leads term `t`, stores a write at index `i`, and stops.

| | Execution 1 | Execution 2 |
| --- | --- | --- |
| Index `i` | P has stored H's write too, so it is committed. | Only H has it. P takes over, and commits another entry there with G. |
| G gets a gap at `i` | It lags, and installs P's state. | Its disk is rolled back. It installs P's state while H briefly answers. |
| Then | Over 32 takeovers between P and G cut the history, and P's disk is destroyed. | The same |

H has the same tail in both, and G the same gap and the same 32 terms. A finished restart check leaves no record of the rollback. A later fence and later
terms erase every other difference. So a release that closes G's gap with H's entry in execution 1 also does so in execution 2. There it returns a write that the
group had dropped, and silently loses what was committed in its place. The gap must stay open in both, and `volume salvage` lists the affected blocks.

An attempt confirmed it. With an entry of an unknown term counted as committed, the expected failure in `TermHistoryTest` passed, and its test of execution 2
read the dropped write from both members.

## Tests

`TermHistoryTest` has six cases that fail without the fix, each with 200 or 400 takeovers. The model's `term_drops`
has no violation, and one for each of the three rules when it is removed. It does not model the 48 terms.

## Cost

- From the 33rd term on, each member probes the others 200 ms after a takeover: nine small journal writes for the group.
  While it retains more than 32 terms it repeats that, backing off to 30 s.
- 16 bytes of metadata for each retained term: up to 784 more with a silent member, and about 500 for each gap.
  The manager reserves only 512 bytes for a copy's history. The rest comes from the store's metadata reserve.
- After a restart, 16 bytes for each takeover since the replica's last image, until the first probes are answered. A takeover
  takes at least ten times that in the checkpoint log.
