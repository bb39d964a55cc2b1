# A catalog restore revived a retired manager

**Found by** a reading of the code (by a model), and then shown on real processes. The manager was listed as down, and blocked `key rotate`.

**Cause.** The backup includes the managers' keys, which the merge ignored.

**Not fixed.** After the merge of a backup, the leader deleted the keys that no manager had rewritten. An independent review (by a model) then showed
that `key rotate` succeeded beside a manager that was only down, which later led without the new key. A restore cannot tell the two apart, and the
refusal is safe, so the change was undone.

**Why no rule of the restore can fix it.** A retirement only deletes the manager's key in etcd. In one history, a manager stops and is retired after the backup. In another, it only stops. After the restore, the
catalog, every store, every state file and every running process are equal in both. The second must refuse the rotation, so the first does too.

**Rejected without a prototype.**

- Keeping only the managers that are members of the restored etcd. A manager needs no member of its name, so one that is merely down would be forgotten.
- Letting no manager lead that lacks the current key, which would make the rotation safe. If it is the last one, rebuilds would stop too.
- Storing retirements on the nodes. That is a fix, but needs a new stored record and message, for a refusal that one command ends.

**Test.** `test_key_rotation_ignores_a_manager_that_a_catalog_restore_has_revived`, an expected failure.
