# Four gaps in the restore rules of 0.5.0

A reading of the merge found these. Each test failed before its fix.

| Gap | Result | Fix | Test |
| --- | --- | --- | --- |
| Each merge derived `competing_node_ids` from its own inventories alone. | A merge while those nodes were down served the stale group. Any disk replacement starts one. | A competing node stays so while it is silent, unless another member of its group has answered. | `MergeWhileTheCurrentGroupIsDownServesNoOldData` |
| A deletion does not cover a kept group, and the next merge recovers a volume from it. | A volume with labels returned under its name, with outdated data. The manual's own remedy, a deletion and `node remove --force`, starts that merge. | A volume whose id the catalog knows as deleted becomes `recovered-NUMBER`. | `KeptGroupOfADeletedVolumeDoesNotRegainItsName` |
| A name was reserved for the most reachable group. | That could be one that a resize had just added. An older catalog needs only the others, and served the deleted volume under a reused name. | The first group counts while a resize or snapshot update is pending. | `DeletionOfAnAddedGroupReleasesNoName` |
| A gateway drops its ledger at a new manager's first marks. | A restored catalog lacks the record, so a former client was admitted. | The inventory marks each present export that only the ledger refuses. | `RestoreKeepsALedgerRecordThatOnlyTheGatewayHas` |

Ignoring the kept groups of a deleted volume was rejected. Another catalog may still have used that volume, and a listed
volume can at least be deleted, which frees its space.

Also, a prune in the hour after a catalog restore advised `--trust-listings`, which does not shorten that hour.
