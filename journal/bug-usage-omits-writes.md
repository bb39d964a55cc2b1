# `exclusive_bytes` omitted the latest writes

**Found by** an independent tester (a model) of backups.

**Symptom.** `snapshot usage` right after an acknowledged write did not count the block that it had replaced.

**Cause.** The query took one member's applied index for the volume's present state, and a backup applies a write later
than its acknowledgement.

**Fix.** The client commits a barrier in each group, and accepts only an answer from a member that has applied it.

**Test.** `StaleGatewayTest.UsageCountsAWriteThatIsJustAcknowledged`.

**Cost.** One log entry for each snapshot and group. The command waits while a group has no quorum.
