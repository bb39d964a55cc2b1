# `standby demote --from` waited for ever under a leader of 0.3.0

**Found by** an independent tester (a model) of upgrades.

**How it showed.** The command kept advising itself.

**Cause.** That leader ignores the requested snapshot.

**Fix.** The command fails, and names the upgrade, if the standby advises its own request while none is pending.

**Tests.** `test_demotion_from_a_snapshot_fails_with_an_old_manager`.

**Cost.** None.
