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

## Repair, and what the first fix missed

A store that 0.2.0 has renumbered reports members that their group lists on another node. A group with one such voter rebuilds it. For one without a
quorum, `NodeIdReclaimer` drains both stores and exchanges their ids, a pair at a time. A member reads its node's id when it starts, so the store's process then
exits. Changing the id of a running member was rejected, because a primary could then have a stream to itself. `RenumberedStoresRegainTheirIds` shows it, and
a cluster that the released 0.2.0 had damaged served again 35 s after its upgrade.

Independent testers (models) found two faults in the first fix. The drain could need the very host that it kept out, so the claimant now joins under a new id
after 60 s (`OwnerJoinsAlthoughTheDrainLacksAHost`). A taker's new id was never announced, because its address had not changed (`PeersLearnTheNewId`). By reading,
its connections also kept announcing the former id.

The exchange moves the other data of two nodes, and needs three more hosts.
