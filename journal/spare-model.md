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
| A fence or a membership is not on two voters' disks | `FENCE_AWAITS_COMMIT`, `RECEIPT_NEEDS_DURABLE_MEMBERSHIP`, `HEDGE_AWAITS_FINAL_MEMBERSHIP`, `WAIVER_NEEDS_FINAL_MEMBERSHIP` |
| A read misses a secured write | `READ_NAMES_SECURED_POSITION` |
| A write is acknowledged with too few copies | `SECURING_NEEDS_SPARE`, `_DURABLE_VOTER`, `_BACKUP_RECEIPT`, `_OWN_TERM` |
| A voter forgets a receipt | `RESTART_NEEDS_HEDGE_FLOOR`, `RESTART_SEALS_SPARE`, `PROBE_DISCARDS_RECEIPTS`, `RECEIPT_NEEDS_DURABLE_PROMISE` and five more |
| A voter or the spare returns with an old disk | Three `OLD_DISK_` rules, `OLD_SPARE_NEVER_VOUCHES`, `TWO_OLD_DISKS_GIVE_NO_FLOOR` |
| A secured write is unreadable | `REPORT_COVERS_SUSPENDED_ENTRIES`, `UNDO_AWAITS_SPARE`, `RELEASED_ENTRY_IS_NOT_LACKING` |

The bounds on the backlog and on the hedged share are not safety rules, and have ordinary tests. One rule had no
counterexample within the bounds, and so has no switch: that a joint configuration keeps the outgoing spare.

## Searches

Those in [the manual](../docs/model.md) are exhaustive. The larger ones below ran once. All but the first used
hash compaction, which can omit a state with a very small probability, and all but the first and the last stop
the voters of the last term.

| Terms | Entries | Adds | States | Result |
| --- | --- | --- | --- | --- |
| 2 | 2, one write | An unreadable entry, through its undo | 7,483,807 | Exhaustive |
| 2 | 3 | | 11,591,419 | Finished |
| 2 | 3 | The spare's replacement | 23,117,658 | Finished |
| 2 | 2 | A backup's, or the primary's, replacement with the spare's | 9,189,149 and 9,309,489 | Finished |
| 2 | 3, one write | A backup's replacement with the spare's | 13,757,844 | Finished |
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
