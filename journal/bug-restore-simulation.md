# Faults of a restored catalog, from random restores and a review

The simulator had never restored etcd. Its feature `catalog_restores` now restores any transaction's catalog, also
one from before earlier restores, with hosts down and commands running. The tests are in `restore_evidence_test.cc`.

| Found by | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| The simulator | The merge repeated without end | A member's uncommitted deletion of a snapshot was evidence, but the merge followed a newer log that had the snapshot. No manager led long enough to start the election that discards the entry. | The merge records such a member's state, which then is no evidence. Epochs and import versions are taken from every member. | `UncommittedDeletionInAnOlderLogDoesNotRepeatTheMerge` |
| The simulator | A volume that the backup has as reverting, and that was deleted since, could never be deleted again | An abort waits for two copies of each group | It proceeds if no quorum can exist | `VolumeThatWasRevertedAndDeletedSinceTheBackupCanBeDeletedAgain` |
| The simulator | The managers refused the merged catalog | The merge left `next_id` below ids that only a gateway had reported | It skips above every recorded id | `NextIdExceedsTheIdsThatOnlyAGatewayReports` |
| The simulator | A volume stayed unavailable after two restores out of order | The first had placed its unused groups again, and the second knew only the deleted ones | A recorded group that can have no quorum yields to one that has | `GroupThatAnotherRestoreHasPlacedAgainIsAdopted` |
| An independent tester (a model) | Snapshots failed for lack of space | A silent node that joined since the backup has no known capacity | Admission skips it | `SilentNodeThatJoinedSinceTheBackupPreventsNoSnapshot` |
| A code review | A migration's destination wrote to a detached volume | The migration had begun since the backup, and leaves no evidence until its first write. The detach used the destination's grant. | A detach always skips that grant | `DetachFencesASilentStandbyThatTheBackupLacks` |

Treating a deletion in any member's log as final was rejected: the restored catalog may have issued that epoch again.

**Cost.** None.
