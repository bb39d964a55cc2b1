# A rebuild exceeded the metadata reservation

**Found by** an independent tester (a model), on real processes.

**Symptom.** A rebuild of a volume with 2,000 snapshots took a small node to 183% of its metadata limit, and a write to another volume got ENOSPC.

**Cause.** A node whose reservation is above 109% was judged by its reported metadata alone. It received the next copy as soon as it had reported the last,
which is before that copy has its snapshots.

**Fix.** Such a node is also charged the reservation of each voter that is incomplete, or whose group has yet to commit a snapshot update.

**Tests.** `OvercommittedNodeKeepsTheReservationOfIncompleteCopies` in `rebuild_space_test.cc`.

**Cost.** An overcommitted node receives fewer copies at once, and its copies in groups without a quorum keep their reservation.
