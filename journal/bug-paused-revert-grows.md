# A paused revert kept growing until the nodes were full

**Found by** an independent tester (a model) of the core. It was a regression of [the budget for small reverts](bug-small-revert-stalls.md).

**How it showed.** A revert that did not fit paused at 90%. Its usage then rose after 4, 12, 28, 60 and 124 s, until other volumes' writes failed.

**Cause.** The budget's use belonged to a primary's term. The manager takes a paused revert for a stuck one, and hands it to another voter for ever. Each volume also had
a budget of its own.

**Fix.** `RevertBudget` belongs to the member, and lasts until its revert ends or is replaced.

Ending the handoffs was rejected, because the manager cannot tell which groups of a paused revert are also stuck.

**A failed attempt.** All members of a node at first shared one budget of 0.5%. An independent tester (a model) showed that paused reverts then used it up, so that a small one never ended. Each
finished revert also returned its part, so twenty small ones filled the nodes.

**The common limit** is now a usage. From 93.5% on, or 97% of another resource's limit, a node stops every revert that adds data, and tells its peers in `SpaceNotice::stops_reverts`.
That field needs cluster version 5. Below it, a primary checks only its own store.

**Tests.** `FullClusterOperationTest.StalledRevertStopsGrowing`, and both cases of `SmallRevertsTest`, which fail with the shared budget.

**Cost and limits.** A small revert pauses from 93.5% on, which three paused ones can reach. A node's restart resets its members' budgets.
