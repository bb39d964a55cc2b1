# A promotion waited for space that its revert would not use

**Found by** an independent tester (a model) of standbys.

**How it showed.** Other volumes had filled the nodes while a group's standby was partly imported. Its promotion waited for space.

**Cause.** A revert writes the snapshot's blocks again, and a primary refused every write on a full node, even one that frees as much.

**Fix.** A primary admits a revert's write on full nodes if each of its blocks has data that no snapshot holds. It still refuses it on
a critical node, so the reserve stays free. The standby already deletes the snapshot of the partial cut.

**Tests.** `RevertThatOnlyReplacesUnsharedDataFinishesOnFullNodes`, and `test_partly_imported_standby_is_promoted_on_full_nodes`.

**Cost and limits.** Ordinary writes pay nothing. A revert that must fill trimmed blocks before it trims new ones still waits. Two designs
for that were considered, and neither was built. Trimming first breaks the cursor, which every release derives from the last mutation.
Reserving the trimmed bytes at the import would stop the standby of any volume that trims more than the site has free.
