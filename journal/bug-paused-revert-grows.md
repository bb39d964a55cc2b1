# A paused revert kept growing until the nodes were full

**Found by** an independent tester (a model) of the core. It was a regression of [the budget for small reverts](bug-small-revert-stalls.md).

**How it showed.** A revert that did not fit paused at 90%. Its usage then rose after 4, 12, 28, 60 and 124 s, until other volumes' writes failed.

**Cause.** The budget's use belonged to a primary's term. The manager takes a paused revert for a stuck one, and hands it to another voter for ever. Each volume also had
a budget of its own.

**Fix.** `RevertBudget` belongs to the member, and lasts until its revert ends or is replaced. A node's members together use at most 0.5% of its capacity. With the
other primaries' writes, a node then stores about 1.5% beyond the limit at most.

Ending the handoffs was rejected, because the manager cannot tell which groups of a paused revert are also stuck.

**Test.** `FullClusterOperationTest.StalledRevertStopsGrowing`. The limit for a whole node has no test of its own.

**Cost and limits.** A paused revert can use up the budget that a small one needs. A node's restart resets its part.
