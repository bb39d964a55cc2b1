# The resend of an earlier resize cancelled a later revert

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A resize and a later revert waited while the manager restarted. The revert failed with "a later request has cancelled the revert".

**Cause.** Every accepted resize cancelled a waiting revert. The revert changes another stamp, so nothing showed the resend as outdated.

**Fix.** A resend whose earlier attempt has the size stamp cancels nothing.

**Test.** `WaitingRequestTest.ResendOfAnEarlierResizeDoesNotCancelTheRevert`.

**Cost and limits.** None. If a second resize has taken the stamp, the first one's resend still cancels the revert, which then fails without an effect
(`ResendOfTheFirstOfTwoResizesDoesNotCancelTheRevert`, an expected failure). After a second resize to a larger size, it did not.
