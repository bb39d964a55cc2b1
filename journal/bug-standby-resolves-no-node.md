# A new leader could not resolve the nodes during an outage of DNS

**Found by** an independent tester (a model) who acted as a customer.

**How it showed.** DNS and the leading manager failed together. Nothing was rebuilt, and no snapshot succeeded.

**Cause.** Only connection attempts filled the cache of names, and a standby makes none.

**Fix.** A standby looks up the address of each node record that its mirror reads. A node's restart changes that record, and so refreshes the entry.
The source address of a node's registration was rejected as a fallback, because its data port can be on another interface.

A manager has no data directory, so one that started during the outage still knew no name. The leader therefore keeps the result of its last lookup in
the node's record, and every manager uses that while its own first lookup fails or is slow.

**Tests.** `test_snapshot_succeeds_after_a_manager_failover_without_dns` and `test_snapshot_succeeds_after_a_manager_restart_without_dns`.

**Cost.** One lookup for each change of a node record, and one catalog write for each change of a node's addresses.
