# `repository add` missed an emptying that a new backup had followed

**Found by** a model that reviewed an earlier fix.

**How it showed.** By reading: the catalog kept expecting the erased backups, so prunes failed.

**Cause.** The repository counted as emptied only if every sampled lineage was gone, and the sample had the new one.

**Fix.** The sample has the lineages that expect the oldest objects. It suffices that the oldest is erased together with its entry in the index.

**Tests.** `AttemptTest.InitializationNoticesAnEmptyingThatANewVolumeHasFollowed`.

**Cost.** None.
