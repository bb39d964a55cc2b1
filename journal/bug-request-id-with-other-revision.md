# A request id was accepted with another revision

**Found by** a review (by a model) of the API.

**How it showed.** A second forced detach had the id of the first and a newer `expected_revision`. It succeeded, and the
volume stayed attached.

**Cause.** The revision travels in `issue_clock`, which the parameters' hash omits.

**First attempt.** The ledger refused a repetition with another revision. An independent review (by a model) showed that this breaks a client that follows
0.3.0's manual: after a lost reply it reads the volume again, repeats the id with the newer revision, and got a definite failure for a change that had
happened. So the change was undone.

**Second attempt.** The ledger refused only if the object's stamp showed a conflicting request between the recorded reply and the new revision. A review
(by a model) showed the same harm on a smaller scale: stamps also conflict for a revert after a detach, or for two different labels, which undo
nothing. A refused revert would even be sent again under a new id, and discard later writes.

**Fix.** The refusal also needs the object to lack the state that the request asks for. The failure is then true of the present state, and
its message says that the first attempt had succeeded. A revert, resize or deletion always gets its recorded answer.

**Tests.** `test_request_id_is_not_reused_with_another_revision` and `test_repetition_succeeds_after_a_change_that_did_not_undo_it`.

**Cost and limits.** A repetition that reads the revision again can get another answer than its first attempt. One with the first revision never does.
