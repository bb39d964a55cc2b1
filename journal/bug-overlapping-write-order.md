# A write overtook an earlier write to the same bytes

**Found by** an independent tester (a model). The second case was found by reading every place that reorders writes.

**Symptom.** A 32 MiB append and a 4 KiB write behind its end waited on an old NBD connection. A new connection wrote 8 KiB across that
boundary. A read returned the new data, and a later read the append's.

**Cause.** The NBD server orders a new connection's write after the old connection's, and relies on the volume to apply overlapping
writes in the order of their submission. Two places did not:

1. A write joined the first flow in which it overlapped a waiting write, and could overtake one in the other flow.
2. A partial write that waits for the repair of its block lets later writes go first, and then replaced their bytes. A test even expected that.

| Option for the flows | Verdict |
| --- | --- |
| Move the earlier write into the other flow | Its pieces in flight are charged to the first flow's window. |
| One flow for all writes | A log would wait for a checkpoint again. |
| Stop all admission until the overlap ends | Reads and logs would wait for up to 32 MiB. |
| Hold only that write, and the later ones that overlap a held write | Chosen. |

Held writes enter the write flow in order, each once no waiting append overlaps it. That flow already orders its own writes. Only the
oldest is tested, so a dispatch costs at most one scan of the append flow for each release.

| Option for the waiting partial write | Verdict |
| --- | --- |
| Never let a later write go first | The overwrite that would repair the block waits for the repair. |
| Drop the earlier write | Right only if the later one covers all of it. |
| Copy the overlap of each later write that commits into the earlier one | Chosen. The earlier write stays one entry, and the result is that of the submission order. |

**Wrong guess.** The first directed test passed without the fix, because the append happened to finish first. It now delays the append's group.

**Tests.** `TwoFlowOverlapTest.WritesKeepTheirArrivalOrder`, `DispatchTest.RandomOverlappingWritesKeepTheirArrivalOrder` and
`DamagedBlockTest.OvertakenWritesChangeOnlyTheBytesThatNoLaterWriteCovers` fail without the fixes.

**Seed 398** then failed: the durability checker looked on the disks for a write whose only sector a later write had replaced. The overtaken write
adopts bytes only from an entry that has committed successfully, and is acknowledged only after its own entry has committed too. A snapshot between the two entries
has the later write, and is cut before the earlier one's acknowledgement. So the checker now accepts a block of an unaligned write if a later write, durable on two hosts, covers each
of the write's sectors in it. It cannot observe a trim, and so accepts any later one that was issued before the acknowledgement.
