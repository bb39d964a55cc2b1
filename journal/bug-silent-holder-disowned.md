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

## A holder that follows unheard

H could still follow further terms while none of its messages reached a member, which then dropped H's last term. No rule that only selects terms closes that within
a bound: its own log does not tell the member in which term H has stopped. So the second fix limits where H can stop, and passes that on.

| Rule | Test that fails without it |
| --- | --- |
| While some index lacks a second copy, a new primary starts a silent voter's stream paused. Any reply resumes the stream, and extends the range. | `HolderThatAnsweredNoProbeSuppliesAWriteFromBeforeItsLastTerm` |
| A probe's reply has the sender's ranges for third members (`peer_end_indexes`, version 5). The receiver keeps those terms too, but does not report them. | `HolderThatOnlyOneMemberHeardSuppliesAWriteFromBeforeItsLastTerm` |
| The range includes the cached entries, amid which a returning member can stop. | `HolderThatStopsAmidCachedEntriesSuppliesItsWrite` |
| A member is not the second holder of its own last term. | `RandomTermHistoryTest` |
| A joint configuration extends the range. | None |

No rule changes what commits or who may vote. `RandomTermHistoryTest` draws one-way partitions, restarts and takeovers, and requires that the others know H's last term.
It found the fourth case, in 51 of 2,000 seeds: H returned and answered a probe before its install, so P dropped the very term that the install needed. All 2,000 pass with that rule.
This is evidence, and not a proof. The Spin model has no such ranges.

3,000 simulator seeds pass, but none of them drops a term. So 2,000 more ran in a build that keeps 2 terms instead of 32 and 48. They dropped 282,409 terms, and passed.

A node of release 0.3.0 follows none of these rules (`HolderThatOnlyAnOlderReleaseHeardSuppliesItsWrite`, an expected failure).

| Option | Why not |
| --- | --- |
| Keep every term while a silent peer has not matched it and an index lacks a second copy | Complete, and shorter. But a pending repair lasts as long as the outage, and the history is in each install, probe and checkpoint. `TermHistoryTest` bounds it in exactly that state. |
| H supplies the indexes below its last known term | It omits a version that a dropped write has replaced. |
| Only the paused stream | It passed the one test that existed, but not a plain partition between H and G, where P still feeds H. |
| Report the ranges as `missing_indexes`, without a new field | Each member then takes the other's report for a gap, and keeps reporting. The history grew to 118 terms against a bound of 96, and a diverged member stalled the last quorum. |
| H refuses the install | It stalls the last quorum, and G still cannot trust it. |

## Tests

Three cases of `TermHistoryTest` fail without the fix: `ReturningHolderSuppliesAWriteFromBeforeItsLastTerm`, one with restarts of the others, and one in which
H returns between two probes. A fourth fails if an install does not extend the range.

## Cost

Only while a group has both a silent member and a gap or a pending repair: about 10 terms of 16 bytes for each silent member, also on a full store, and about 36 more
for each restart or install. A member that keeps sending queries or replies without catching up costs 16 bytes for each takeover.
In that state, a silent voter that returns at a takeover gets its first entry up to one probe later, after about 30 ms. A probe's reply has 4 more bytes, and 16 for each range.
