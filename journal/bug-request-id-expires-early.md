# A request id expired before 24 hours

**Found by** an independent tester (a model) of the control plane.

**How it showed.** A manager whose clock was 55 minutes behind recorded a deletion. Another forgot it 23 hours later, and the
repetition deleted a newer volume.

**Cause.** The age was the difference between two managers' wall clocks, which may be an hour apart.

**Fix.** Records last 26 hours. No monotonic clock spans leaders, and the bound on each caller's records limits their space anyway.

**Test.** `RequestOrderTest.RequestIdLastsADayUnderAnyPermittedClockOffset`.

**Cost.** A twelfth more records.
