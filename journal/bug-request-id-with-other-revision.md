# A request id was accepted with another revision

**Found by** a review (by a model) of the API.

**How it showed.** A second forced detach had the id of the first and a newer `expected_revision`. It succeeded, and the
volume stayed attached.

**Cause.** The revision travels in `issue_clock`, which the parameters' hash omits.

**Not fixed.** The ledger refused a repetition with another revision. An independent review (by a model) showed that this breaks a client that follows
0.3.0's manual: after a lost reply it reads the volume again, repeats the id with the newer revision, and got a definite failure for a change that had
happened. The ledger cannot tell that from a reuse, so the change was undone, and the manual states the rule.

**Test.** `test_request_id_is_not_reused_with_another_revision`, an expected failure.
