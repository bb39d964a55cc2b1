# Volume ids fell after a catalog restore

**Found by** a reading of the code (by a model), and then shown in the simulator.

**How it showed.** A volume was created and deleted after the catalog's backup, under a later leader. After the restore, a new volume of that
name had a lower id. A standby [takes the highest id](bug-standby-selected-wrong-lineage.md) for the newest volume; that effect was read, and not run.

**Cause.** Each leader skips up to 2^40 ids, and a merge continues above only those that are reported. A deleted volume reported none.

**Fix, in part.** A node's inventory has the highest member id that it has deleted since its start.

**Rejected.** The node's identity could store that id, but a store of version 5 would then no longer decode. A floor from the wall clock cannot exceed the
random skips: below 2^53, it gains 2^40 only in six days. A manifest has no time but its snapshot's, which a `backup restore` preserves.

**Test.** `RestoreIdOrderTest`. Its case in which all nodes restart is an expected failure.

**Cost.** None.
