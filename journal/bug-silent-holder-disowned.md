# A returning voter discarded the last copy of a write

**Found by** a reading (by a model) of [the rule for unknown terms](bug-unknown-term.md). It had no test.

## How it showed

P and H commit a write, which G skips and cannot yet fetch. H follows a few more terms, and stops. After over 32 further takeovers H
returns, and P's disk is destroyed. G's gap never closes, although H has the write: one destroyed disk made a salvage necessary.

## Cause

P and G dropped H's last term, because both had all of *its* indexes. But a member whose last term is unknown serves none of its *older* versions
either. The 48 terms that are kept for silent members were a single range, which an earlier outage had used up.

## Fix

> Unless a member and one other have every index through a term's end, it keeps that term if a peer's log can end in it.

A peer's log ends between its last answer and the first probe that it has missed, with a margin of four terms. Only a probe that another
peer has answered counts, so a member that is cut off itself concludes nothing. Whatever makes that range uncertain extends it to the present: any
query of the peer, an install, and a restart. The rule only keeps more terms, so the proofs of [the term history](bug-term-history.md) stand. No format changes.

## What remains

H can follow further terms while none of its messages reaches a member, as in a partial partition. That member then drops H's last term.

No bounded history closes this. Its own log does not tell P in which of the terms since H's last message H has stopped. For each of
them, P must answer whether the committed term ends before H's position, which is the divergence, or not. That takes each term's end.

| Option | Why not |
| --- | --- |
| Keep every term while a silent peer has not matched it and an index lacks a second copy | Complete, and shorter. But a pending repair lasts as long as the outage, and the history is in each install, probe and checkpoint. `TermHistoryTest` bounds it in exactly that state. |
| H supplies the indexes below its last known term | It omits a version that a dropped write has replaced. |
| H refuses the install | It stalls the last quorum, and G still cannot trust it. |

## Tests

Three cases of `TermHistoryTest` fail without the fix: `ReturningHolderSuppliesAWriteFromBeforeItsLastTerm`, one with restarts of the others, and one in which
H returns between two probes. A fourth fails if an install does not extend the range. `HolderThatAnsweredNoProbeSuppliesAWriteFromBeforeItsLastTerm` is the expected failure.

## Cost

Only while a group has both a silent member and a gap or a pending repair: about 10 terms of 16 bytes for each silent member, also on a full store, and about 36 more
for each restart or install. A member that keeps sending queries without catching up costs 16 bytes for each takeover.
