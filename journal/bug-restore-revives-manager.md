# A catalog restore revived a retired manager

**Found by** a reading of the code (by a model), and then shown on real processes. The manager was listed as down, and blocked `key rotate`.

**Cause.** The backup includes the managers' keys, which the merge ignored.

**Not fixed.** After the merge of a backup, the leader deleted the keys that no manager had rewritten. An independent review (by a model) then showed
that `key rotate` succeeded beside a manager that was only down, which later led without the new key. A restore cannot tell the two apart, and the
refusal is safe, so the change was undone.

**Test.** `test_key_rotation_ignores_a_manager_that_a_catalog_restore_has_revived`, an expected failure.
