# The failover steps left no evidence of a takeover at the site's own demotion

**Found by** an independent tester (a model) of [bug-takeover-evidence.md](bug-takeover-evidence.md).

**How it showed.** After a switch back, the first site was lost before its next backup, and the second was promoted at its own demotion's
snapshot. The first returned and was demoted, and a plain `promote` accepted its outdated contents.

**Cause.** That snapshot had a backup already, so the manual's `backup create` wrote nothing.

**Fix.** The manual's steps also back up a new snapshot. A takeover without a new backup remains undetectable, as the manual says.

**Test.** `test_manual_survives_the_loss_of_a_site_and_fails_back_incrementally` runs the steps, but not this sequence.

**Cost.** One snapshot and one backup for each failover, which no schedule removes.
