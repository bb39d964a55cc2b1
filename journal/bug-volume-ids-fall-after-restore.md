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

**Cost and limits.** About one write of the identity for each node and leadership. A volume that is created before any node of the deleted one has registered can still get a lower id
(`RestoreSilentIdTest`, an expected failure). Nothing else knows that id, so the leader would have to refuse creations while nodes are silent.
