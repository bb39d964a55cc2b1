# A request that waited for one block stalled its volume

**Found by** an independent tester (a model) of replication.

**Symptom.** With one node down and one block corrupt on the other two, a read of that block stopped the reads of all
others. A partial write to it blocked the documented overwrite, and a resize blocked everything.

**Cause.** The waiting piece kept its cost in the dispatch window, which must drain for a probe, and its place in the
order of overlapping writes. A fence waited for every piece.

**Fix.** Every 250 ms, the queue looks for pieces whose reads have been refused for lack of an intact copy. They leave
the window, and so do the unsequenced writes of a group in which a write waits. A waiting partial write moves behind the
later writes to its blocks; none of them is acknowledged, so any order is valid. A fence ignores these pieces, and holds
their writes until it has committed.

The first version let two partial writes to a lost block yield to each other indefinitely, as an independent tester (a
model) found. A write now yields only while an overlapping one has not.

**Test.** `DamagedBlockTest`.

**Cost.** Other requests can wait for about 0.5 s for each window of waiting pieces. An export with requests has one
timer.
