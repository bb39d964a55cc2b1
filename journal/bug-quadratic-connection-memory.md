# Idle NBD connections to one volume took quadratic memory

**Found by** an independent tester (a model) of the gateway.

**How it showed.** 3,000 idle connections took 414 MiB.

**Cause.** Each new connection stored the unread input of every older one, until its own first write.

**Fix.** The older connection stores it, in at most two checkpoints: the oldest, so that a wait ends, and the newest, which
covers those in between. The same connections take 7 MiB.

**Test.** `SessionTest.NewerWritersShareTheStateOfAnOlderConnection`.

**Cost and limits.** A new connection still inspects each older one, so the time to open one grows with their count.
