# After a restore, unforced commands destroyed what silent nodes held or needed

**Found by** independent testers (models) of restores and of the core.

**How it showed.** With nodes down during an etcd restore, `snapshot delete` or a schedule removed the origin of a newer clone, or the snapshot of a running revert.
`volume delete` removed newer, protected snapshots. `node remove` banned the stores of a newer volume.

**Cause.** Each refusal rested on a record that the restore had lost. Only commands that issue an epoch or a grant waited for evidence.

**Fix.** Two rules, for unforced commands. A deletion waits until two voters of each of the volume's groups have reported, unless too few copies can exist. And while
two nodes that missed the last merge are silent, no snapshot is deleted and neither node is removed: with at most one, a merge lists every volume. A clone's creation
leaves evidence in its origin's groups, so that a merge runs even if all its own copies are silent. A new volume leaves none, so removing one of three nodes that this
leader has never heard also needs `--force`. Counting silent nodes without a merge was rejected for snapshots, because two dead hosts and a failover would stop all retention.

**Tests.** `DeletionsWaitForTheCopiesOfTheirVolume`, `SilentNodesKeepWhatAnUnlistedVolumeMayNeed`.

**Cost.** After a failover, deleting a volume without a quorum, or its snapshots, needs `--force`, which the API lacks. A clone costs one commit in each group of its origin.
[bug-unlisted-clone.md](bug-unlisted-clone.md) has the cases in which that commit was missing.
