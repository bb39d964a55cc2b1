# Writes stopped when the manager moved a primary among hung devices

Found by [a check of the spare](spare-check.md) (by a model).

**Symptom.** With the devices of the primary and a backup hung, the spare secured writes for 0.7 s. They then stopped until a device resumed.

**Cause.** The manager found the primary's node slow, and asked the healthy voter to take over. That ended the old term at once, but an
election needs the durable promises of two voters.

**Fix.** The first attempt changed only the manager's moves. The simulator then showed that any command of the manager, such as a snapshot or a
replacement, requests a takeover after a second without a commit. Three rules now keep the primary:

| Who | Rule | Covers |
| --- | --- | --- |
| A voter | Takes no part in a pre-vote while a hedged entry is not yet durable, and its device delay is 100 ms or more | Every client, also of an older release, while the spare secures writes |
| The manager | Moves a primary only if two voters are up and report a device delay below 100 ms | An idle group |
| A gateway | Hands no group off while two of its voters report such a delay | The first write to an idle group |

A pre-vote changes nothing durable, and the models let any member start an election at any time, so safety is unaffected. The first rule cannot
prevent an election for good: it ends when the voter's log is durable, and its promise would have waited for that too.

**Tests.** Four of `HungPrimaryTest` fail without it, and the fifth shows that the move follows.

**Cost.** A primary stays on a slow or draining node while fewer than two of its group's devices answer within 100 ms. A takeover that needs such a device
takes one more of its writes. Writes still stall after 256 entries or the space credit, or if the primary's process fails.

## Is such a write saved?

A check of the promises asked whether these writes should be acknowledged at all, since only one voter has stored them. The requirement is that a
write is durable on two hosts, survives the failure of any one, and is not acknowledged with fewer than two reachable copies.

| Requirement | Why it holds | Test |
| --- | --- | --- |
| Two reachable hosts have it durably | The primary answers only after a voter and the spare have each reported a sync that covers the entry and its predecessors. The spare shares no host with a voter, and its log has the write's whole data. | `test_secured_writes.py` finds each acknowledged write in the store files of two running nodes. With the spare's device hung too, no write is acknowledged (`SpareScenarioTest`). |
| It survives the loss of the spare | The voter's log has it. A restarted voter's floor covers that voter's hedged position, so no log without it is elected. | `SecuredWriteTest` and `test_secured_writes.py`, with a power loss of all hosts |
| It survives the loss of that voter | A second voter has it in memory. If that restarts too, it seals the spare, and its floor covers the spare's entries, which it adopts. The spare drops an entry only once two voters have it. | The same, and `committed_entries_survive` and `two_copies` of `log.pml` |
| The spare does not replace a quorum | A second voter must answer. | `WritesStallWhileTwoVotersAreUnreachable` |

So the spare's log is a copy in the sense of the promises, and the guarantees now say so. The expected failure that demanded a stall is replaced by the first test.
