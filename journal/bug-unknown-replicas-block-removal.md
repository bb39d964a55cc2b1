# A node with unknown replicas could never be removed

**Found by** an independent tester (a model) of operations. A volume was created after the catalog's backup, and deleted while the node was down.

**Cause.** The restored catalog cannot tell those copies from the last ones of a volume, so it keeps them. `node remove` refused even with `--force`.

**Fix.** `--force` discards them once every node has reported, since no merge can then recover their volume.

**Test.** `test_node_with_copies_of_a_deleted_volume_can_be_removed`.

**Limits.** They keep their space until then. Deleting them automatically would destroy the last copy of a volume whose other two disks are lost.
