# After a restore, a schedule gave a finished run's name to later data

**Found by** an independent tester (a model), on real processes.

**Symptom.** The run's snapshot of a detached volume became `recovered-1`, and the schedule took a new one under the old name.

**Cause.** The restored schedule was due again, and it recognizes a run only by the name, which the nodes do not store.

**Fix.** A run omits a consistency group in which a merge has recovered an unnamed snapshot since the due time, and reports that. Skipping every
due run in the merge was rejected: it also drops runs that never happened.

**Tests.** `RunWhoseNameIsLostIsNotRepeated` in `restore_schedule_test.cc`.

**Cost.** The schedule is listed as failed until its next run. If the recovered snapshot was a manual one, the volume misses one run. A run whose
snapshot was taken and deleted after the backup is still repeated.
