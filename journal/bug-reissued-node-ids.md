# A restored catalog issued node ids again, and lowered start counts

**Found by** an independent tester (a model) of restores.

**Symptoms.** Empty nodes that registered first after a restore took the ids of nodes that had joined since the
backup. Those were renumbered, so their groups lost their quorum. Separately, three restores out of order made
every node exit.

**Cause.** A node id is the count of node records, and memberships address members by it. A known session got
its recorded start count, even if the node had a higher one.

**Fix.** Each registration names the node's highest peer id, and a higher one than the catalog's starts a merge.
A new store gets an id only once half of the nodes have registered with this leader, and the others have timed
out. After 20 s one registration suffices: a tester showed that the first version, without that, kept replacements
out for good once most hosts were destroyed. A store is never renumbered while it has members: if its id was taken all the same, the taker is drained,
and then gets a new id. A start count is never below the node's own.

Random node ids were rejected, because released managers require dense ones.

**Tests.** `restore_evidence_test.cc`: `EmptyNodeDoesNotTakeTheIdOfANodeThatJoinedSinceTheBackup`,
`StoreReclaimsItsNodeId`, `NewNodeJoinsAfterAFailoverAlthoughMostNodesAreGone`,
`RestoresOutOfOrderLowerNoStartCount`.

**Cost.** After a failover, a new node waits up to 3 s, 20 s if more than half of the nodes are down,
and for as long as all are.
A store that reclaims its id waits for a drain, which needs a free host. A store that 0.2.0 has already
renumbered is not repaired.
