# Stalled reads of a migration's destination and of snapshots were invisible

**Found by** an independent tester (a model) of the gateway.

**How it showed.** `status` was `ok` while such a read waited. Without a manager, the destination and dirty bitmap queries never
found a moved group.

**Cause.** Both the fault report and the search for groups looked only at foreground pieces. A standby's read waits for a
barrier before it has one. Snapshot sessions were not reported at all.

**Fix.** A pending barrier round counts as a wait, the search includes background reads, and a snapshot's stalled read raises an
alarm.

**Test.** `test_status_reports_a_stalled_read_at_the_destination_of_a_migration`,
`test_status_reports_a_stalled_read_of_a_snapshot` and `test_destination_finds_a_moved_group_without_a_manager`.

**Cost and limits.** Without a manager, a paced read that waits long starts a needless search. A stalled background read raises
no alarm.
