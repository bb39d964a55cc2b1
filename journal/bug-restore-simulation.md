# Three faults of a restored catalog, from random restores and a review

The simulator had never restored etcd. Its feature `catalog_restores` now restores any transaction's catalog, also
one from before earlier restores, with hosts down and commands running. The tests are in `restore_evidence_test.cc`.

| Found by | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| The simulator | The merge repeated without end | A member's uncommitted deletion of a snapshot was evidence, but the merge followed a newer log that had the snapshot. No manager led long enough to start the election that discards the entry. | The merge records such a member's state, which then is no evidence. Epochs and import versions are taken from every member. | `UncommittedDeletionInAnOlderLogDoesNotRepeatTheMerge` |
| The simulator | A volume that the backup has as reverting, and that was deleted since, could never be deleted again | An abort waits for two copies of each group | It proceeds if no quorum can exist | `VolumeThatWasRevertedAndDeletedSinceTheBackupCanBeDeletedAgain` |

Treating a deletion in any member's log as final was rejected: the restored catalog may have issued that epoch again.

**Cost.** None.
