# A diff listed a block that was not written

**Found by** the simulator, with seed 7344902 at 1cd4f67.

**Symptom.** The difference between two snapshots listed a block whose last write preceded both.

**Cause.** The checker, and not the product. The fault `duplication` delivered that write's request again after a
takeover and after the first snapshot, and the new primary stored it again, with the same contents. docs/operations/backup.md allows
a diff to list such a block, and so does the checker, for each write that a node has received twice. But the frame tap
did not report the duplicates that it injects itself.

**Fix.** The tap reports an injected `CommitRequest` like any other.

**Test.** The seed passes at 1cd4f67 with this change alone. Later commits give it another course.

**Cost.** None.
