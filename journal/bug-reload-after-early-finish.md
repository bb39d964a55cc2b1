# A reload after an early `volume migrate --finish` cost a guest its disk

**Found by** an independent tester (a model) that followed earlier leads.

**How it showed.** QEMU was still copying memory. It completed the migration, and the destination refused the disk.

**Cause.** A session whose export has ended moves without its queues. Their rings had the flag of an unfinished dirty log, which
only a queue's stop cleared.

**Fix.** The predecessor lists those rings as flagged, so the successor clears the flag at the stop. Release 0.3.0 understands
that list.

**Test.** `test_migrated_guest_is_served_after_an_early_finish_and_a_reload`.

**Cost and limits.** A predecessor of release 0.3.0 still has the bug.
