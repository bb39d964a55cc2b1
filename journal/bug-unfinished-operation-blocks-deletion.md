# A volume that lost its quorum in a revert or an import could never be deleted

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Every abort needed a quorum. The operation kept its snapshot, and the snapshot kept the volume, so `health`
stayed `unavailable`.

**Cause.** No command removed the reference without the groups.

**Fix.** `volume delete --force` erases the volume and that snapshot in one transaction, if it is the last one and is not
protected, attached or being cloned. An abort without a quorum was rejected. With a new grant, a restored catalog could issue
that grant twice. Without one, the groups could continue a revert that the catalog has ended.

**Tests.** `UnfinishedOperationTest`, and `tests/e2e/test_unfinished_operations.py`.

**Cost.** One flag, which tenants may not use.
