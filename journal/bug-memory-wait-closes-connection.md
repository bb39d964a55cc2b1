# A connection that waits for memory is closed as stalled

**Found by** an independent tester (a model) of gateways.

**Symptom.** The nodes paused while reads held the gateway's memory budget. A write waited for memory, and a newer connection wrote to the same volume.
After 10 s the gateway closed the older connection, and its write failed.

**Cause.** `Session::is_waiting_for_client` counts a wait for memory as a stall. That prevents a deadlock if the newer connections hold the memory, but also applies if they hold none.

**Fix.** None was tried.

**Test.** `tests/known_issues/test_memory_wait.py` has the expected failure.

**Cost.** None.
