# The remedy for etcd's CORRUPT alarm left no manager

**Found by** an independent tester (a model) of the operator's tools. It raised the alarm for one of three members through
etcd's maintenance API, and replaced that member as the runbook said. No manager led afterwards.

**Cause.** An alarm belongs to the whole etcd cluster and outlives its member. The runbook named `alarm disarm` only for `NOSPACE`.

**Fix.** The runbook has that step, and says how to identify the member. A command's error still names the first member that
answered, which can be a healthy one.

**Test.** None in CI, since only the manual changed. With the added step, the tester's case passes.

**Cost.** None.
