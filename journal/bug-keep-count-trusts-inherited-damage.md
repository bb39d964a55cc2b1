# A keep count trusted a cut whose other member had inherited damage

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `verify` found damage while the group's next backup ran, and the full retry lacked space. `prune --keep 1` then removed one member of the only intact cut.

**Cause.** The rejected attempt had committed its increments. Only the damaged volume's own prune knew that an increment inherits damage.

**Fix.** If another member has a damage mark, the prune applies the same rule to that member's backups.

**Tests.** `AttemptTest.KeepCountRetainsACutBehindAMemberThatHasInheritedDamage`.

**Cost.** It then reads that member's manifests. It needs the mark, so a repository that has refused it, with a warning, is not covered.
