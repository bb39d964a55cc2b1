# A group's failed manual backup was never removed

**Found by** a model that reviewed an earlier fix.

**How it showed.** By reading: the members that it had written stayed until a keep count passed them.

**Cause.** Only a schedule's failed attempts were recorded, a cancellation recorded none, and the next prune forgot those that were still locked.

**Fix.** Each failed or cancelled attempt of a group is recorded until a prune leaves no manifest of it.

**Tests.** `JobTest.PruneLearnsOfTheFailedAndCancelledAttemptsOfAManualGroupBackup`, and `AttemptTest.PruneReportsTheFailedMembersThatRemain`.

**Cost.** None.
