# A new leader showed too little usage, and a repeated clone was denied

**Found by** a test of the upgrade, and by a reading of the code (by a model).

**How it showed.** After a failover, `tenant list` had a `used_bytes` of 0. After `snapshot unshare`, the repetition of a clone that had
succeeded got `PERMISSION_DENIED`.

**Cause.** The listing did not wait for the nodes' reports. Authorization ran before the ledger.

**Fix.** The listing is a task, so it starts once each node has reported or counts as down. If a group still has no complete copy's
report, the usage is marked as incomplete. A creation keeps its permission if the ledger has its id and parameters, and either its answer or all its volumes exist.

**Tests.** `test_new_leader_reports_no_partial_tenant_usage` and `test_tenant_clones_only_a_shared_image`.

**Cost.** After a failover with a silent node, `tenant list` waits until that node counts as down.
