# Reads of a lost block hung after restarts during a node's outage

**Found by** the author (a model) of [the adoption of a lost verdict](bug-lost-verdict-not-passed-on.md).

**How it showed.** A block without an intact copy gave `EIO`. One voter died, and the other two restarted. Its reads then waited for the dead node, and so did a drain.

**Cause.** The verdict was in memory, and a new one needs every member's answer.

**Fix.** From version 5, each repair pass stores the lost versions in the member's metadata, as up to 64 ranges of blocks. A restart thus equals a pause. The passes continue,
so a copy that returns still repairs the block.

**Test.** `LostBlockTest.LossOutlastsARestartOfAllVotersButADeadOne`.

**Cost.** Up to 1 KiB in each metadata record of a member that has lost blocks.

**What remains.** Further ranges are pending after a restart. A replacement still adopts no verdict on a doubtful write (`LostDoubtfulWriteTest`). The dead voter can have a
[different doubt](bug-different-doubts.md), and can have undone the write since its last answer. Adopting the verdict would delete that copy, so the wait stays.

**A follow-up.** An independent reader (a model) found that the store's account of its metadata omitted these ranges, up to 1 KiB for each member. `ImageAccountTest.CoversLostVersionsAndAFormerDisk` failed before they were added.
