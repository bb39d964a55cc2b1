# The writes of closed connections exceeded the memory budget

**Found by** an independent tester (a model) of the memory budget.

**How it showed.** Without a quorum, each volume whose client had closed its connection kept 32 MiB.

**Cause.** A piece with a sequence number must be resent until it commits. Its data was a slice, which kept its request's whole
payload alive after the connection's account had been released.

**Fix.** At the cancellation, those pieces get copies, and the payload is released. Keeping the charge instead would let volumes
without a quorum exhaust the budget of all others.

**Test.** `test_writes_of_closed_connections_stay_within_the_memory_budget`.

**Cost and limits.** The pieces in flight stay outside the budget, bounded by the windows of their volume.
