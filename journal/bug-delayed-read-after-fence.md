# A delayed read raised the snapshot clock of a former consistency group

**Found by** a code review.

**Symptom.** None was seen on a cluster. A volume is detached by force, leaves its group and gets snapshots, while a
background read of its old gateway waits for the scheduler. The reply has the new epoch. That gateway's other volumes
then stamp their writes with it, and their next snapshots lack them.

**Cause.** A member checked the fence when a read arrived, and took the data and the epoch when it ran.

**Fix.** It checks the fence again when the read runs.

**Test.** `BackupReadTest.QueuedReadOfTheVolumeFailsAfterAFence`.

**Cost.** None.
