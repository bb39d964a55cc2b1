# A scattered read could exceed one iteration's page bound

**Found by** `BlockQueueTest.OneIterationTouchesFewPagesOfAScatteredRead`, which failed now and then.

**How it showed.** One iteration touched 132 pages instead of at most 128. With `--gtest_repeat`, release 0.3.0 failed 98 of 150
runs.

**Cause.** A phase's last copy could take eight ranges, however little of the phase's cost was left. Usually the time slice
ended the iteration first, so only a fast run showed it.

**Fix.** A copy takes only the ranges that its phase can still afford, and at least one.

**Test.** That test, unchanged.

**Cost and limits.** A scattered request can need one more copy in each phase.
