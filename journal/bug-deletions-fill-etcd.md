# One night's snapshot deletions filled etcd

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** Five gateways had 165 KiB of marks of unclean exports each. Deleting 12,500 snapshots grew etcd's database from
8 MiB to its quota of 2 GiB in 39 s, after which no manager could lead.

**Cause.** Each deletion rewrites its gateway's whole record, and the history was compacted after 60 s or 100,000 changes, whatever
their size.

**Fix.** `CatalogWriter` also compacts after 64 MiB, so the history has at most about 128 MiB, for records of any kind.

A key for each mark would also cut the written bytes. It needs a new record kind, which release 0.3.0 refuses, and so a new cluster
version.

**Test.** `CatalogTest.HistoryOfLargeRecordsIsBoundedInBytes`.

**Cost and limits.** etcd still writes the same bytes. A standby manager that is over 64 MiB behind has to read the catalog again.
