# A power loss during the finalization stops idle volumes (open)

**Found by** an independent tester (a model) of power losses during the upgrade to cluster version 5.

**How it showed.** An idle cluster of 0.3.0 was upgraded. `upgrade finalize` succeeded while a test device held each node's next journal write. A power loss then
destroyed one block of that write. All three journals counted as damaged, and the volume stayed unavailable, in 3 of 3 runs. The same damage to a client's write
1 s after the finalization was harmless in 2 of 2.

**Cause.** `Journal::raise_format_version` commits a `Padding` change in the old layout, which does not survive the loss of a record's first block. All nodes do so
at once, and `FinalizeTask` waits only for the gateways.

**Not fixed.** The window is about one device write, once for each cluster, and a late change to the store was the greater risk. A fix could raise an idle journal's
version without a record, or raise one node at a time. The command should then wait for the stores.

**Test.** `test_idle_volume_survives_a_power_loss_during_the_finalization` is an expected failure.
