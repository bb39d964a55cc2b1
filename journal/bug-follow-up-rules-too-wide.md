# Three rules of the backup and standby fixes were too wide

**Found by** independent testers (models) of those fixes, before their release.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Over an hour after an upgrade, the first scheduled prune deleted a confirmed group backup whose commit was missing. | It removes the uncommitted members since the last prune, and there had been none. | It removes none while the period's start is unknown. | `AttemptTest.SchedulePrunesOnlyTheMembersOfItsFailedGroupBackups` |
| After the directories of eight long-deleted volumes were removed, `repository add` dropped every live volume's base and expected backups. | It sampled the oldest lineages to detect an emptied repository. | It samples the newest that have a backup. | `test_added_again_repository_keeps_the_base_beside_erased_empty_lineages` |
| One demoted volume failed `backup create --all` for every volume. | The refusal of its earlier snapshot ended the request. | `--all` omits it, as a schedule does. | `test_backup_of_all_volumes_omits_a_demoted_one` |

A refused `standby promote --at --no-wait` also starts the import of that snapshot, which a loop over the command needs. Its error now
says so.

The first two rules were still too wide, and [have been replaced](bug-backup-records-infer-from-absence.md).
