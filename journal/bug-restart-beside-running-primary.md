# A restarted voter waited although its primary ran

**Found by** an independent tester (a model) of the operator's procedures. It is a regression of [reserved terms](reserved-terms.md), and is **partly fixed**.

**How it showed.** Voter W and the spare were down, and primary P served with voter V. After a restart of V, the group waited for one of the two.

**Cause.** V may have voted for W from memory, and confirmed a write that only W and the spare have stored. P would not know.

**Fix.** Without the spare and another voter, a reservation shortens no takeover. So a voter releases it once its node has found both unreachable for 3 s, and renews it when either
answers. It stops using the reservation at once, and one record has both the release and its promise. It never releases during a restart check, which may depend on a forgotten promise.
After a restart, the stored promise is then the highest that it has made, and P's answer gives the hedge floor, as in 0.2.1. No format changes.

**Tests.** `SilentSpareTest` and `ReservedTermTest.VoterThatHasReleasedItsReservationRestartsBesideThePrimaryAlone` fail without it. `ForgottenPromiseTest` has the two cases in which the
reservation must stay. The model's `reservation_release` has no violation, and elects two primaries in one term if a restart check may release.

**Cost.** Two metadata records for each affected member and outage. A node that is cut off releases all its reservations, and renews them within 2 s of its return.

## What remains

V can restart before it has noticed the outage, which takes up to 5 s. Above 17 nodes it may not ping an idle group's spare at all. There the manager replaces both members in under a second, unless it has no hosts for them.

If all three stop together, P's memory and V's disk are the same in these two executions:

| | Execution 1 | Execution 2 |
| --- | --- | --- |
| Before the stop | Nothing | P is cut off for a few milliseconds. W takes over, and secures a write while V's device is late. |
| Serving with P and V | Is correct | Loses that write |

| Option | Why not |
| --- | --- |
| V confirms a hedge only with a durable promise | It makes execution 2 impossible, by undoing the reservation: each takeover waits for the slower survivor again. |
| V notes its unsynced promises in shared memory | It covers a killed process, but no power loss. Each stopped node leaves a segment, which must be bound to every later use of the store, also by 0.3.0. |
| The gateway states its highest secured position | It works only while that gateway's process lives. The gateway must also promise to ignore W's late reply, and a second voter must confirm that it is not fenced. That is a new round between gateways and voters. |

Two neighboring waits keep [their proofs](bug-recovery-waits.md#waits-that-are-necessary): both voters restart without the spare, and a voter restarts without a manager and another voter.
A running primary does not end the latter, since the restarted disk may be an image from before a term that this primary has missed.
