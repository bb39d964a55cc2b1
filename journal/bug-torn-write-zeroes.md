# An unaligned `WRITE_ZEROES` could be torn

**Found by** an independent tester (a model) of replication.

**Symptom.** A request for 8 KiB that began inside a block was applied in part, if its connection closed before the
reply.

**Cause.** Its partial blocks and its whole blocks were separate log entries.

**Fix.** Up to 64 KiB, it is one write. A trim then frees the whole blocks while the write still has its lock, and
changes no contents.

**Test.** `ZeroingTest.SmallUnalignedRangeChangesInOneEntryAndFreesItsWholeBlocks`.

**Cost.** Such a request writes its whole range, and takes two commits in sequence. A partial block that was a hole is
allocated if the other one has data.
