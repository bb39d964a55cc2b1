# A catalog restore revived a retired manager

**Found by** a reading of the code (by a model), and then shown on real processes. The manager was listed as down, and blocked `key rotate`.

**Cause.** The backup includes the managers' keys, which the merge ignored.

**Fix.** After the merge of a backup, the leader deletes the keys that no manager has rewritten. Deleting them in `catalog restore` was rejected:
a host with release 0.3.0 would then build different data under the same etcd cluster id.

**Test.** `test_key_rotation_ignores_a_manager_that_a_catalog_restore_has_revived`.

**Cost.** A manager that is down during a restore is unlisted until it starts, so `key rotate` and `upgrade finalize` do not wait for it.
