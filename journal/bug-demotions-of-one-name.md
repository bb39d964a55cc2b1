# Two demotions in one second had the same name

**Found by** an independent tester (a model) of standbys.

**How it showed.** The switch back's last command backed up the first site's own, outdated `demoted-TIME`, and the second site imported it.

**Cause.** The name had only seconds, so the import of the other site's snapshot was renamed.

**Fix.** The name ends with the cluster's id. A demoted standby also [imports another demotion](bug-demoted-standby-ordered-by-clocks.md) only on
request. A name that one member of a group uses is now replaced in all members, so that a cut has one name.

**Tests.** `test_demotion_is_called_off_under_a_name_that_no_other_site_has`, and `NameThatOneMemberUsesIsReplacedInAllMembers`.

**Cost.** The name is up to 17 characters longer.
