# Three system tests failed now and then

**Found by** CI, on a machine that also ran other clusters.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_repetition_succeeds_after_a_change_that_did_not_undo_it` | It changed a volume whose revert had only started. | It waits for the revert's end, as the API requires. |
| `test_wrong_key_files_lose_nothing` | It reloaded a new gateway before its identity check, and got that refusal instead of the expected one. | It repeats the reload while it gets that refusal. |
| `test_rebuild_finishes_under_saturation_and_status_describes_it` | `rebuild_limit` was `available work` throughout. That is right if the sources are paced below the target's rate. | In such a sample, another node must name the foreground load. Each `rebuild_limit` must now also be a surviving node's own. |

The last cause is inferred. The failed run did not print the nodes' limits, and six runs on one to four cores did not reproduce it.
