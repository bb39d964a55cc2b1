# A waiting revert started after later requests

**Found by** an independent tester (a model) of clients and connectors, in three forms.

**How it showed.** Two nodes were paused, so a consistency group's revert waited, and its caller gave up. When the nodes resumed, the revert
started although, in the meantime:

- one of its volumes had been attached, written and detached, whose acknowledged writes were lost;
- `volume wait` had succeeded, and `--abort` had answered that there was no revert; or
- a revert to another snapshot had been confirmed, which it replaced.

**Cause.** Stamps order requests only at their admission. Attaches and migrations that wait afterwards have a `PendingChange`, which a later
request cancels. A revert had none, and nothing showed it before its record was written.

**Fix.** A revert has a `PendingChange` in each volume until it starts. Every accepted request that changes the volume's attachment stamp
cancels it, except a revert to the same snapshot. The listing shows it, and an abort finds it.

At first `volume wait` followed such a revert. An independent tester (a model) showed that it then reported success when the revert
was dropped, which leaves no record. It now fails while the revert has not started.

**Test.** `WaitingRequestTest` and `test_wait_fails_for_a_revert_that_has_not_started`.

**Cost and limits.** None. A refused abort leaves no stamp, so a revert that the network delays by under 4 s can still follow it.
