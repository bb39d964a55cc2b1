# Volume ids fell after a catalog restore

**Found by** a reading of the code (by a model), and then shown in the simulator.

**How it showed.** A volume was created and deleted after the catalog's backup, under a later leader. After the restore, a new volume of that
name had a lower id. A standby [takes the highest id](bug-standby-selected-wrong-lineage.md) for the newest volume; that effect was read, and not run.

**Cause.** Each leader skips up to 2^40 ids, and a merge continues above only those that are reported. A deleted volume reported none.

**Fix.** A node's registration has the highest member id that it has deleted. A merge continues above it, and so does a leader that ran no merge or that
the node reaches later. From version 5 on, the node saves the id after its identity's fields, where a store without it still decodes. It saves only when the id enters
another block of 2^20, since a manager skips 2^32 more.

An independent tester (a model) found that the API then refused a fresh revision, whose predecessor was an unknown id. The leader now allocates one id after its skip.

**Rejected.** A floor from the wall clock cannot exceed the random skips: below 2^53, it gains 2^40 only in six days. A fixed margin fails at the second restore of one
backup. A manifest has no time but its snapshot's, which a `backup restore` preserves.

**Test.** `RestoreIdOrderTest`. Below version 5, a restart of the nodes still loses the id (`UnfinalizedRestoreIdOrderTest`, an expected failure).

**Cost and limits.** About one write of the identity for each node and leadership. A volume that was created before any node of the deleted one had registered still got a lower id.

## The catalog's incarnation

| Option for that case | Verdict |
| --- | --- |
| Refuse creations while three nodes have missed the merge | A site that has lost etcd and a rack must create volumes, to restore their backups. |
| Wait until a majority of the nodes has stored the id, and after a restore until a majority has reported | It is a proof, but no volume could be created while half of the nodes are down, also without any restore. |
| Every node stores the catalog's position, without a wait | Chosen. One node that ran under the lost catalog suffices. |

From cluster version 6, the leader sends each node `next_id`, rounded down to a multiple of 2^24, in reply to its next heartbeat. The node saves it and reports it at each registration, like the id of a deleted member.
That is one write for each node and leadership. It also [orders the groups](bug-restore-selects-stale-group.md#rule) that two catalogs have placed. `RestoreSilentIdTest` passes.

If every node that ran under the lost catalog is down, the running nodes and the catalog equal those of a cluster that has lost nothing. That remains as a documented limit.
