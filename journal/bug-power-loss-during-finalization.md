# A power loss during the finalization stops idle volumes

**Found by** an independent tester (a model) of power losses during the upgrade to cluster version 5.

**How it showed.** An idle cluster of 0.3.0 was upgraded. `upgrade finalize` succeeded while a test device held each node's next journal write. A power loss then
destroyed one block of that write. All three journals counted as damaged, and the volume stayed unavailable, in 3 of 3 runs. The same damage to a client's write
1 s after the finalization was harmless in 2 of 2.

**Cause.** `Journal::raise_format_version` committed a `Padding` change in the old layout, which does not survive the loss of a record's first block. All nodes did so
at once.

**Fix.** The record only gave the checkpoint something to include. The journal now queues an empty frame at its current position instead, as a recovery does. The
node's own record of the new cluster version follows that checkpoint, and so has the new layout.

Clients' writes that a node has received before the new version still have the old layout. They are the exposure that the cluster had before, and end one message
after the finalization. The command therefore does not wait for the stores; it could not wait for a stopped node either.

**Tests.** `JournalVersionRiseTest.RiseWritesNoRecordWithoutBlockParity` and `test_idle_volume_survives_a_power_loss_during_the_finalization` fail without the fix.

**Cost.** None.
