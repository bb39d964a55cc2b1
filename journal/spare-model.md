# Verifying the spare member

## The problem

The [spare](spare-member.md) lets a write be acknowledged while only one voter has it on disk. Every rule
for restarts, old disks and torn writes had assumed two. So the model came first, then the simulator, and
the spare was switched on last.

## Three ways to elect

All three were modelled, in commit 9638336, and all are safe within the bounds. A later commit removed the
losers. None of those two was built, so their costs below are derived, not measured.

| | The spare votes | No vote, ordered receipts | **No vote, a seal** |
| --- | --- | --- | --- |
| Rule | An election needs three of four | A backup's receipt counts only if it follows the spare's acknowledgement | A restarted voter raises the spare's term |
| States, 2 terms and 2 entries | 75,626 | 579,212 | 1,872,800 |
| Devices that a takeover from a dead primary waits for | 3 of 3 | 2 of 2 | 2 of 2 |
| Round trips of a write that the primary and the spare store | 1 | 2 | 1 |
| Pairs of dead hosts that stall a group, of 6 | 6 | 3 | 3 |
| The same, if a surviving voter has also restarted | 6 | 6 | 6 |

Voting is by far the simplest: a restart needs no new rule. But it makes every takeover wait for one more
device, and doubles the groups that two dead hosts stall. Ordered receipts need no durable promise on the
spare, but their second round trip takes a late write from 8.5 to 10.9 ms at 2.4 ms between hosts. The last row is
a real cost of all three: after a site power loss with two hosts missing, twice as many groups stall as without
a spare.

The largest simplification needed no model. If the spare only lets the primary *acknowledge*, and the
commit still needs two voters, no voter can skip such an entry. `SKIP_AWAITS_COMMIT` shows what would happen
otherwise.

## Hazards and their rules

Each rule has a counterexample when it is removed.

| Hazard | Rules |
| --- | --- |
| The spare acknowledges an entry without its predecessors | `SPARE_STORES_PREDECESSORS` |
| It drops an entry before two voters have the data | `RELEASE_AWAITS_COMMIT`, `SKIP_AWAITS_COMMIT` |
| An old entry is adopted after a newer one | `ADOPTION_MATCHES_PREDECESSOR`, `ADOPTION_KEEPS_NEWER_LOG` |
| A fence or a membership is not on two voters' disks | `FENCE_AWAITS_COMMIT`, `RECEIPT_NEEDS_DURABLE_MEMBERSHIP`, `FINAL_AWAITS_SECURED_ENTRIES`, `INHERITED_JOINT_IS_NOT_HEDGED`, `WAIVER_NEEDS_FINAL_MEMBERSHIP` |
| A read misses a secured write | `READ_NAMES_SECURED_POSITION` |
| A write is acknowledged with too few copies | `SECURING_NEEDS_SPARE`, `_DURABLE_VOTER`, `_BACKUP_RECEIPT`, `_OWN_TERM` |
| A voter forgets a receipt | `RESTART_NEEDS_HEDGE_FLOOR`, `RESTART_SEALS_SPARE`, `PROBE_DISCARDS_RECEIPTS`, `RECEIPT_NEEDS_DURABLE_PROMISE` and five more |
| A voter or the spare returns with an old disk | Three `OLD_DISK_` rules, `OLD_SPARE_NEVER_VOUCHES`, `TWO_OLD_DISKS_GIVE_NO_FLOOR` |
| A secured write is unreadable | `REPORT_COVERS_SUSPENDED_ENTRIES`, `UNDO_AWAITS_SPARE`, `RELEASED_ENTRY_IS_NOT_LACKING` |

The bounds on the backlog and on the hedged share are not safety rules, and have ordinary tests. One rule had no
counterexample within the bounds, and so has no switch: that a joint configuration keeps the outgoing spare.

## Searches

Those in [the manual](../model/README.md) are exhaustive. The larger ones below ran once. Unless marked exhaustive,
they used hash compaction, which is not exhaustive: in two configurations that ran both ways, it missed 0.1% and
0.2% of the states. All but the first and the last
stop the voters of the last term.

| Terms | Entries | Adds | States | Result |
| --- | --- | --- | --- | --- |
| 2 | 2, one write | An unreadable entry, through its undo | 7,483,807 | Exhaustive |
| 2 | 3 | | 11,591,419 | Finished |
| 2 | 3 | The spare's replacement, with one restart | 7,925,603 | Exhaustive |
| 2 | 3 | The spare's replacement | 50,355,810 | Finished |
| 3 | 2, no writes | The spare's replacement | 9,901,797 | Finished |
| 2 | 2 | A backup's replacement with the spare's | 15,518,355 | Finished |
| 2 | 3, no writes | The same | 983,080 | Finished |
| 2 | 1, no writes | The spare's replacement, a voter's old disk | 2,104,285 | Finished |
| 2 | 2 | A fence | 3,331,252 | Finished |
| 2 | 2 | An old spare | 7,076,837 | Finished |
| 2 | 1 | An old spare and a voter's old disk | 7,002,245 | Finished |
| 3 | 2, one write | | 7,605,428 | Finished |
| 3 | 2 | | | Stopped after 400 s, no violation |
| 2 | 2 | A voter's old disk | | Stopped after 400 s, no violation |
| 2 | 2 | An unreadable entry | | Stopped after 400 s, no violation |

The first version passed 5 million states with 2 terms and 2 entries, unfinished. Counting only the first answer
of each kind, and clearing answers once their entry is acknowledged, took the voting variant from 2,480,945
states to 380,012. Not hedging in the last term took it to 75,626.

## What each method found

| Fault | Found by | Fix |
| --- | --- | --- |
| A spare returns, learns that a doubtful write's position has committed, drops the original and denies having it. The write is undone | Reading the rules, then the model | Voters withhold the commit position from such a spare |
| A voter with an old disk catches up without its hedged position. The primary restarts, and elects the third voter | The model, after 8 million states | It stores its vote floor as its hedged position |
| A lagging voter's seal is not above the spare's last term, so the spare offers nothing | Reading the code | Any seal request starts the offers |
| A spare answers the seal and dies before its offers. The doubt omits it | Reading the code | The doubt names it |
| That fix made a voter ignore the spare's probes, so it never reached its floor | 2 of 1,500 `tail_rot` seeds | It answers, without the commit position |
| A membership names a spare that was never created. After a power loss with a host missing, nobody can seal it | 1 of 1,000 seeds | The manager waits for the spare's report |
| An incoming voter shares the outgoing spare's host, and that one host dies | 2 of 1,000 `tail_rot` seeds | The restart awaits only the outgoing voters |
| In a joint configuration the spare offers nothing to the outgoing voter, which alone has the predecessor | Reading the code | It gets the outgoing voters |
| A spare aborts when it drops an unreadable entry | 1 of 1,000 `tail_rot` seeds | The store allows that for a spare |
| A spare outlives all three voters that it knows, and keeps an entry for ever | 1 of 2,000 `tail_rot` seeds | The manager replaces it with the last of them |
| A crash keeps the creation of a spare without its metadata. It reports as a voter, and its new group never becomes ready | 1 of 10,000 seeds | The manager counts it as a lost spare |

The model checks only safety. Everything that the simulator found in the spare was a stall, an abort or a leak.

## Coverage in the simulator

In 3,000 default seeds with 2.8 million requests:

| Path | Count |
| --- | --- |
| Writes acknowledged through the spare | 76,934 |
| Secured mutations that a read had to include | 173,541 |
| Seals answered | 30,255 |
| Entries adopted | 2,726 |
| Offers of an unreadable entry | 671 |
| Spares found rolled back or damaged | 815 |
| Spares replaced after a loss | 1,813 |
| Primaries deposed by a seal | 18 |
| Conflicting entries that a spare truncated | 9 |
| Doubtful writes | 55 |

## Seeded bugs

The table has 28 for the spare. The first six below ran with `tools/seeded_bugs.py`. To save builds, the others
were compiled into one binary and switched at run time.

| Bug | Failing seed | Check |
| --- | --- | --- |
| `secure_without_spare`, `secure_without_durable_voter`, `spare_acknowledges_from_memory` | 1 | durability |
| `secure_without_receipt` | 1 | reachability |
| `spare_lacks_predecessors` | 143 | progress |
| `spare_releases_uncommitted_entries` | 263 | linearizability |
| `read_ignores_secured_position`, `no_hedge_floor` | 1 | linearizability |
| `spare_offers_nothing` | 1 | liveness |
| `control_operation_is_secured` | 28 | linearizability |
| `membership_names_uncreated_spare` | 88 | liveness |
| `hedge_floor_ignores_hedged_positions`, `doubt_omits_spare`, `awaited_spare_deleted`, `spare_deleted_before_final_membership` | The 15th with `tail_rot` | linearizability, liveness, health, health |
| `awaited_spare_learns_commit` | The 161st with `tail_rot` | linearizability |

The other twelve fail a directed test. Of those, `receipt_before_durable_membership` survived 200 `tail_rot` seeds,
and the rest were not searched to a result. Two more bugs failed no test and were dropped, since other rules
appear to cover them: the append stream's window also bounds the backlog, and a backup that has promised a
newer term can confirm only entries that it had when it voted.

## Two restarted voters waited for each other

Seed 7229365 at `100dfb5` stalled a group for good. An intact voter had been down while its spare was replaced
and deleted, and an eviction then reinstated it through a joint configuration. R1 needs a membership that is not
joint, there was no primary, and R3 needs the hedged position of the third voter. That one had an old disk, and
reports none until every other voter can vote.

Accepting a joint membership with another spare in R1 was rejected by reasoning: a deposed primary can append
one on top of an older membership.

Commit `282b737` added a rule R7: a commit of a later term than the voter's promise gives the floor. The seed then
passed, and so did the model, also in a full search of 12 million states with three terms. 80,000 seeds lost no write.
**The rule still lost an acknowledged write, and was reverted.** The [independent check](spare-check.md) found the case by
reading. A candidate with a hung device wins on the other two votes, and secures a write before its own promise is
durable. After its restart, R7 takes its own term for a later one.

The model had no such trace because it made a candidate's promise durable at once. A winner without its own vote now
keeps its earlier promise on disk. With that, `spare_second_term` finds exactly this loss after 0.9 million states
(`LATER_COMMIT_GIVES_NO_FLOOR`), and none under R0 to R6. Without it, the same search with R7 finds nothing.

[Another rule](bug-deleted-spare-stall.md) ended the stall.

Two other seeds fail with and without R7, and are not diagnosed. In 7320591, `status` does not name a clone that has
not served for ten polls. In 7344902, the difference between two snapshots lists a block that was not written.
