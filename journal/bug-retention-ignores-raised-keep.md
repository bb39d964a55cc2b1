# Queued deletions ignored a higher keep count

**Found by** an independent tester (a model), by reading. A test of the manager among fake nodes then showed it.

**Symptom.** A schedule's keep count was raised during a run, which still deleted snapshots by the old count.

**Cause.** A run selects its deletions once, and they are then paced for up to minutes.

**Fix.** Each deletion checks again that the schedule exists and does not keep the snapshot.

**Tests.** `RaisedKeepCountAppliesToQueuedDeletions` in `snapshot_scheduler_test.cc`.

**Cost.** Each deletion sorts the schedule's snapshots of its volume.
