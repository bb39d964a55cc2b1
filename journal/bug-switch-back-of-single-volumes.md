# The switch back waited for ever after a standby of single volumes

**Found by** an independent tester (a model) of restores.

**How it showed.** The second site had followed a group's volumes one by one. The first site, demoted as a group, imported nothing and had no error.

**Cause.** The second site's snapshots had no common cut, and a poll without a cut succeeded.

**Fix.** Backups without a common cut are an error. The snapshots of one demotion count as a cut, because their volumes were detached.

**Tests.** `BackupsWithoutACommonCutAreAnError`, and `DemotedVolumeImportsAnotherDemotionOnlyOnRequest`.

**Cost.** None.
