# A request id was accepted with another revision

**Found by** a review (by a model) of the API.

**How it showed.** A second forced detach had the id of the first and a newer `expected_revision`. It succeeded, and the
volume stayed attached.

**Cause.** The revision travels in `issue_clock`, which the parameters' hash omits.

**Fix.** The ledger compares it with the clock in its record. The hash is unchanged, so stored records stay valid.

**Test.** `test_request_id_is_not_reused_with_another_revision`.

**Cost and limits.** A client that reads the revision again for each repetition gets INVALID_ARGUMENT.
