# A catalog restore never ended with many snapshots

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** One gateway exported 50 volumes with 1,000 snapshots each. The merge took 20 s, the manager lost its leadership
before it had written anything, and each later leader started again.

**Cause.** The merge added a mark for each export, and each addition scanned all earlier marks. It also ran in one step of the event
loop, which has to renew the leadership every 2 s. Even in linear time, 96,000 groups took 0.6 s.

**Fix.** `list_allowed_exports` decides any number of exports in one pass over the marks. The merge and the comparison of records run on
another thread, and the changes are written 1,000 at a time, so no size of catalog stops the renewals.

**Test.** `test_restore_ends_although_a_gateway_exports_many_snapshots`.

**Cost.** None. An inventory that arrives during the merge is left to the next one, as before.
