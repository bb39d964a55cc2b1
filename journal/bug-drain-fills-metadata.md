# A drain filled the metadata of the other nodes

**Found by** an independent tester (a model).

**How it showed.** With thin volumes at 80% of the nodes' metadata, a drain never ended, and every snapshot was refused.

**Cause.** A drain's admission counted only data, and a move had the limits of a rebuild, which are above the one for snapshots.

**Fix.** The admission checks reserved metadata as it checks data. No move takes its target above 88% of the limit of metadata or memory.

**Test.** `test_drain_does_not_fill_the_metadata_of_other_nodes`.

**Cost.** Such a drain is refused, or pauses earlier.
