# A keep count removed the last intact backup, by three more routes

**Found by** an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `verify` had found one member of a group's backup damaged, `--keep 1` removed the older backup of the other member. No cut was restorable. | Each lineage was counted alone. | A group's members share an attempt id. The manager derives those of all corrupt backups, and no lineage counts them. | `RetentionTest.MemberOfADamagedCutDisplacesNoneButItsIncrementDoes`, `JobTest.PruneLearnsOfTheDamageInAnotherLineageAlsoAfterAFailover` |
| On btrfs or MinIO, a corrupt pack gave I/O errors. `verify` failed, but the next backup inherited that pack, and the prune removed the intact one. | An I/O error counted only as an outage. | From a job's fourth attempt, a pack that fails while the marker is readable damages each backup that uses it. | `AttemptTest.PackThatStaysUnreadableCountsAsDamaged` |
| A compaction found a corrupt pack, but only its base counted as damaged. | Only `verify` and `restore` looked for the other backups with that pack. | Every failed job does so, in one place. | Only the tester's script |

**Rejected.** Turning the I/O error into a corruption: a soft mount can answer for the marker from its cache, and a restore would then undo its
work in an outage. The error stays transient, so a wrong verdict costs only a full backup and a longer retention.
