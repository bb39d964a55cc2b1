# A lost standby was backed up, and could be demoted without its name

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A catalog restore lost the demotion of a half-imported group. Its schedule then backed the mixture up as one cut, which
another standby promoted. After a lost `standby create`, the advised `standby demote` succeeded and polled for backups of `recovered-NUMBER`.

**Cause.** Only an attach checked [`is_lost_standby`](bug-restore-loses-standby.md), and nothing checked that the name had survived.

**Fix.** Snapshots and backups of such a volume and of its consistency group are refused. Schedules and `--all` omit them, like any standby. A lost standby
with a recovered name cannot be demoted, and the error names `standby create`.

**Tests.** `test_catalog_restore_reports_a_lost_demotion` and `test_lost_standby_without_its_name_is_not_demoted`.

**Cost.** None.
