# Pruning a damaged backup hid the damage of its increment

**Found by** an independent tester (a model) of the backup tools.

**How it showed.** `verify` found damage while the next increment ran. The operator pruned the damaged backup by name. A keep count then trusted the increment, and removed the last
intact backup.

**Cause.** Such an increment has no mark. Its damage [was derived](bug-keep-count-trusts-inherited-damage.md) from the marked base, which had to be listed.

**Fix.** Before a removal, a prune marks each remaining backup that would no longer be suspect, and reports it to the manager. In a full repository, only the catalog records it.

**Test.** `AttemptTest.InheritedDamageOutlastsThePruneOfItsBase`.

**Cost.** One listing of the marks for each removal, and a read of the manifests if the volume has damage. The increment may have overwritten the damaged blocks, and is
marked all the same.
