# `standby promote --at` compared only the source's name

**Found by** an independent tester (a model) of standbys.

**How it showed.** After the source had taken `final` again, `--at final` promoted the earlier snapshot. With the name of the site's own
demotion, it waited for ever.

**Cause.** The command compared the name with the last import's, without a poll. A demotion leaves that name empty.

**Fix.** The waiting command repeats its request in each listing. The standby then imports the newest snapshot of that name and no later one,
and the request is confirmed only by a poll that started after it. The request is not in the catalog, and expires after 5 s, so an
interrupted command holds no standby back. The cut's local name counts too. A demotion's name is unique, and needs no poll.

**Tests.** `RequestSelectsTheNewestSnapshotOfItsNameAndNoLaterOne`, `test_promotion_at_a_reused_name_imports_its_newest_snapshot`, and
`test_demotion_is_called_off_under_a_name_that_no_other_site_has`.

**Cost.** For other names, `--at` needs the repository and an upgraded worker, even with `--no-wait`.
