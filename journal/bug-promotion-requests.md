# `standby promote --at` waited without end, or imported although it was refused

**Found by** an independent tester (a model) of standbys. The read-only case was noticed during the fix.

**How it showed.** With a snapshot that the standby had passed, the command never returned. Neither did the command of 0.3.0 with the
demotion's own snapshot. `--at --no-wait` was refused, but started the import, even for a read-only role.

**Cause.** A poll reads only the backups after the applied one, so a passed name looked like a future one. The old command waits for
`source_snapshot`, which a demotion leaves empty. The manager takes a listing's expected snapshot for the old command's request, and
the new command sent it too.

**Fix.** A poll that lacks the requested name reads the whole lineage, and reports if it has only earlier backups of it. The listing then
fails. A listing that expects the demotion's name gets it as `source_snapshot`. The new command sends its expectation only with the
promotion, and the manager ignores that of any role but the administrator's.

**Tests.** `test_promotion_at_a_passed_snapshot_ends`, `test_demotion_is_called_off_with_an_old_command_or_after_a_new_poll`, and
`test_refused_promotion_imports_the_other_demotion_only_for_an_old_admin`.

**Cost and limits.** While a command waits, each poll reads all manifests of the first member. A passed snapshot whose backup has been
pruned still looks like a future one. The old command's `--no-wait` cannot be told from its waiting, so it still starts the import.
