# A waiting `volume leave` undid a later join

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A leave waited behind a fence, and was interrupted. `volume join` then succeeded, the volume left all the same, and the
group's snapshots omitted it.

**Cause.** Both tasks waited, and ran in either order. Like a [revert](bug-waiting-revert-starts-late.md), the leave had no `PendingChange`.

**Fix.** It has one, which a later request for another group cancels.

**Test.** `WaitingRequestTest.JoinCancelsAnEarlierLeave`.

**Cost.** None.
