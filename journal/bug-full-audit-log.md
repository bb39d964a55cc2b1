# A full audit log changed the answer of a request id, and prevented a restart

**Found by** an independent tester (a model) of the clients.

**How it showed.** A request that had succeeded was repeated to a manager with a full audit file system, which answered `RESOURCE_EXHAUSTED`
and "the request was not run". `status` had no cause. A manager or gateway whose log ended inside a line did not start.
A running `snapshot export` failed at its next renewal.

**Cause.** The server answered with the file's error before the ledger saw the request. The check at the start appended a newline to the cut
record, which needed a new block.

**Fix.** A request that the ledger has answered gets that answer, since it runs nothing. Any other request with an id, and any resend, gets
`UNAVAILABLE`, which leaves the outcome open. So do the requests of exports and imports, which then continue as without a manager.
`status` names the error. The check at the start writes nothing.

**Test.** `test_unwritable_audit_log_changes_no_answer`.

**Cost and limits.** Such a repetition is not audited. The manager keeps leading, and refuses changes until its log is writable.
