# A snapshot's former reader counted as a user after a gateway's crash

**Found by** an independent tester (a model) with a random fault load.

**How it showed.** A process disconnected, and the gateway was killed milliseconds later. `snapshot delete` was refused while that process ran.

**Cause.** The state file still listed the process.

**Fix, in part.** After `DISC`, the gateway closes a snapshot's Unix connection only after its next save, or after 1 s. So a disconnect that the client has seen confirmed is durable.

A client that does not wait cannot be covered, because the kill can precede the gateway's read of its `DISC`. Asking the kernel whether the client still has its socket
would forget a QEMU between two attempts to reconnect. A volume's connections do not wait, because that would delay every client for a rare and harmless refusal.
Forgetting a closed socket's process only after [20 s](bug-tcp-writer-replaces-user.md#a-client-between-two-attempts) without a reconnection would still forget a stopped QEMU,
which is safe today. That would turn a refusal into a wrong answer, so it was not built.

**Test.** `test_closed_snapshot_connection_blocks_no_deletion_after_a_gateway_crash`.
`test_unconfirmed_close_blocks_no_deletion_after_a_gateway_crash` is an expected failure.

**Cost.** A client that awaits the close, as libnbd does, waits for one save.
