# A standby's import filled its site, and the promotion left a torn volume

**Found by** an independent tester (a model) of standbys.

**How it showed.** `promote` waited for space without end. After `standby remove` it printed "promoted", and the volume attached with parts of two snapshots.

**Cause.** Imports had no space limit. The promotion cancelled the import before its revert was admitted. The command took a vanished standby for a promoted one.

**Fix.** The worker counts an import's bytes from the pack indexes, less those that it overwrites, and the manager admits it only if all running imports
keep the nodes below 90%, where its snapshot would be refused anyway. A check of the progress reports alone comes up to 2 s late, so it is only the second
defense. The promotion reverts first, also on full nodes, and cancels the import afterwards. Replacing the import in one transaction was rejected: a leader
of 0.3.0 would never clear the groups' mark. While the revert lacks space, the snapshots of a partial cut are deleted. The command checks each
volume's latest revert, and `create` and `demote` fail if their standby disappears.

A second tester filled a demoted site nevertheless. The estimate subtracted every change since the base, although the demotion's snapshot
holds those, and it omitted the diverged blocks that the import restores. It now adds those that no record overwrites, and subtracts
the changes only if the base is the newest snapshot, or the import resumes. Querying the changes since the newest snapshot failed,
because an import exports only its base. `test_first_import_of_a_demoted_volume_counts_its_diverged_blocks` shows both errors. Nothing
reserves the space of the revert of a partial cut, which can write a trimmed range before it trims a new one; that remains open.

**Tests.** `StandbyImportStartsOnlyIfItFits`, `ImportStopsAtItsProgressReportOnceItsNodesAreFull`, and `PromotionOnFullNodesKeepsTheImportUntilItsRevertHasEnded`.

**Cost and limits.** An import reads each pack's index twice, and makes one more change query. The estimate assumes that the data is spread evenly over the
volume's groups. If other volumes fill a node, the revert of a partly imported volume still waits for space.
