# Full buffers kept restarted nodes from electing primaries

**Found by** an independent tester (a model), from a lead.

**How it showed.** Without a manager, the nodes' links failed under writes to 1,200 volumes, and all nodes restarted. Every volume then stalled.

**Cause.** The uncommitted tails filled the buffers. The node rejected each write before its member saw it, so no takeover began, and only a commit frees a tail.

**Fix.** Once the buffers have been full for a second without a pause, the member rejects the write itself, which tells the client its term. If it has an
uncommitted tail, it also starts the takeover that the write asks for. Without the delay, plain overload would cause takeovers. Holding the write
instead would take one more buffer for each group.

**Test.** `test_writes_resume_without_a_manager_after_a_partition_and_a_power_loss`.

**Cost.** None.
