# Demoted sites imported and promoted outdated contents

**Found by** independent testers (models) of the two earlier fixes,
[bug-demoted-standby-ordered-by-clocks.md](bug-demoted-standby-ordered-by-clocks.md) and
[bug-promotion-without-evidence.md](bug-promotion-without-evidence.md).

**How it showed.** After a failover, the second site was demoted first, and imported the first site's next backup over its newer data.
A plain `standby promote` kept outdated contents in four cases: after a test promotion, when the other site had backed up only the
common snapshot, with a `--source-cluster` that matched nothing, and after a second takeover.

**Cause.** A new backup counted as newer contents, whoever had owned the volume last. A promotion inferred the last owner from which
snapshots both sites still had. But a failover with a returning site and a test promotion with a running source leave the same facts in
both catalogs and in the repository, and need opposite answers. Any inference is wrong for one of them.

**Fix.** Both decisions rest on what only a takeover can leave, and everything else is the operator's choice.

- A volume records its *takeover epoch*, the snapshot epoch when a promotion or a restore made this site its owner. A demoted volume
  with one imports by itself only if the source has backed up a snapshot that this site took at a higher epoch. The source can only have
  imported that snapshot, so it was a standby after this site's takeover. Only its later epochs count.
- Demoted contents are promoted without `--at` only if each other cluster's newest backup is one that this site has imported. A lineage
  without a complete backup, or one that `--source-cluster` excludes while that matches nothing, is no such evidence. The poll must start
  after the command. This replaces three guards.
- A standby with a conflict reports it as its error, and has no lag.

For promotions by 0.3.0, and those that a catalog restore has lost, the latest revert and the imported snapshots give the epoch. A volume
that has never been attached has no writes to lose, and follows as before.

**Rejected.** A promotion counter in the manifests would order owners, but a test promotion raises it too, and 0.3.0 stops pruning at an
unknown field. Always requiring `--at` is simpler, but breaks the scripts that call off a switchover to a site without backups.

**Tests.** `TakeoverTest` runs random promotions, demotions, late backups, prunes, snapshot deletions, delayed polls, manager restarts and
clock skew against the real manager and planner, with single volumes. Of its 20 seeds, 19 fail on the old rules. Without only the takeover
epoch 7 fail, without the test for an import 6, without the new poll 3, and without the omitted clusters 16. The new rules passed 400.
`tests/e2e/test_standby_takeovers.py` has the five original cases.

**Cost and limits.** After a test promotion, or if the other site skips the backup of the common snapshot, `demote` needs `--from`. A site
whose failed peer has published stale backups calls its demotion off only with `--at`. A plain promotion at a demotion waits for one poll,
for at most 10 s. The command of 0.3.0 asks for none, so its evidence can be one poll interval and 10 s old. A takeover without any backup
cannot be detected.
