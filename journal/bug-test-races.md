# Three system tests failed now and then

**Found by** CI, on a machine that also ran other clusters.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_repetition_succeeds_after_a_change_that_did_not_undo_it` | It changed a volume whose revert had only started. | It waits for the revert's end, as the API requires. |
| `test_wrong_key_files_lose_nothing` | It reloaded a new gateway before its identity check, and got that refusal instead of the expected one. | It repeats the reload while it gets that refusal. |
| `test_rebuild_finishes_under_saturation_and_status_describes_it` | Three targets finished the rebuild in 1.2 s, so its only reports had `available work`, the limit from before its start. | The unchanged assertions now also cover a second rebuild, which has one target. |

The last cause is inferred from the failed run's log. Six runs on one to four cores did not reproduce it. A first replacement accepted the limit of any other node, and an
independent reading (by a model) found that weaker. A second ended the added rebuild early, and could start it before the first node had returned.

## A fourth, on a machine with a load average of 100

`test_demoted_volume_with_another_key_names_the_remedy` timed out on 0.4.0, and a loop of its first half reproduced that. The standby repeats its
attempt, which begins an import, finds the other key, and cancels it. `standby remove` between those steps leaves the volume importing, as the manual
says, so the base snapshot could not be deleted. The manual's remedy lacked `snapshot abort-import`. It and the test now have that step.
