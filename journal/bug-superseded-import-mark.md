# A merge trusted an import mark that had never committed

**Found by** a code review.

**How it showed.** In a unit test of the merge. One member's log held an uncommitted mark from before an earlier restore. When its node returned, a half-imported volume counted as whole, or a whole one as importing.

**Cause.** The merge took the highest mark of any member. Versions of two catalogs are not ordered, and a superseded entry never took effect.

**Fix.** The newest log of each group decides whether an import is unfinished. The record's version still rises above the other marks, with its own parity, so that no further merge follows.

**Test.** `CatalogMergeTest.ImportMarkOfASupersededLogDecidesNothing`.

**Cost.** None.
