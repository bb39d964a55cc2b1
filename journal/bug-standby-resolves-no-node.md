# A new leader could not resolve the nodes during an outage of DNS

**Found by** an independent tester (a model) who acted as a customer.

**How it showed.** DNS and the leading manager failed together. Nothing was rebuilt, and no snapshot succeeded.

**Cause.** Only connection attempts filled the cache of names, and a standby makes none.

**Fix.** A standby looks up the address of each node record that its mirror reads. A node's restart changes that record, and so refreshes the entry.
The source address of a node's registration was rejected as a fallback, because its data port can be on another interface.

**Test.** `test_snapshot_succeeds_after_a_manager_failover_without_dns`.

**Cost and limits.** One lookup for each change of a node record. A manager has no data directory, so one that starts during the outage still knows no name.
