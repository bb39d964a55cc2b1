# A restore selects a stale group if the current one has a single, silent copy (open)

**Found by** an independent reader (a model) of the catalog restore, in the simulator.

**How it shows.** A backup from during a volume's creation is restored twice, so two groups serve at one index, one after the other. The disks of the stale group were replaced, and return.
Two voters of the current group then lose their disks, and the third is down during another restore. If the volume is detached, the merge selects the stale group.
The volume serves old data, and the last current copy is deleted when its node returns.

**Cause.** `select_groups` keeps the recorded group only while two of its members can exist. An attached volume keeps it through its gateway's placement.

**Not tried.** `select_groups` could keep the recorded group while any member can exist, or compare the other group's grant with the record's. The
[last change of that rule](bug-restore-misses-late-replacement.md) passed its tests and was unsafe, so either needs an independent reading.

**Tests.** `RestoreStaleGroupTest`. The detached case is the expected failure, and the attached case guards against that reverted change.
