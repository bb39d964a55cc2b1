# An imported snapshot lost its time and its cut

**Found by** an independent tester (a model).

**Symptom.** An imported snapshot had the time of the import, so a second site could not compute its recovery point. A consistency
group's imported snapshots were refused by `snapshot revert --consistency-group` as not taken together.

**Cause.** The stream's header had neither fact.

**Fix.** Stream version 2 has both. The import's state carries them to the snapshot's record, so they survive a resumed import and a second export.

| Option for the cut | Verdict |
| --- | --- |
| Export `cut_id` | It is a small counter, which repeats in other clusters. |
| Compare the creation times | Two cuts can share a second. |
| A new random field in every record | The snapshots of 0.2.1 would have none. |
| `cut_id` together with the random id of the request that took the cut | Chosen. Only an imported record stores it. |

0.2.1 refuses an unknown frame kind or version, so no extension is both visible and harmless to it. An export therefore writes version 1 while
the cluster can still go back to 0.2.1.

**Limits.** Imported snapshots of one cut have different epochs, so their joint revert survives a catalog restore only
[from cluster version 4](bug-group-revert-after-restore.md). The groups know neither
fact, so a snapshot whose record a restore has rebuilt has the time of that restore, and no cut.

**Tests.** `test_import_keeps_the_time_and_the_cut` fails on 0.2.1. `test_previous_release_imports_a_stream_of_an_unfinalized_cluster`
and the streams of `test_stored_cluster.py` cover both directions.
