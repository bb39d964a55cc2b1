# A connection that waits for memory is closed as stalled

**Found by** an independent tester (a model) of gateways.

**Symptom.** The nodes paused while reads held the gateway's memory budget. A write waited for memory, and a newer connection wrote to the same volume.
After 10 s the gateway closed the older connection, and its write failed.

**Cause.** `Session::is_waiting_for_client` counts a wait for memory as a stall. That prevents a deadlock if the newer connections hold the memory, but also applies if they hold none.

**Fix.** A first mutation waits for the older connections before it takes memory, so no waiting writer holds any. A wait for memory then counts as a stall
only while the connection's own client leaves replies unread.

**Test.** `test_newer_writer_does_not_close_a_connection_that_waits_for_memory`.

**Cost.** The newer writer waits for as long as the older one does, and its payload is received only afterwards.
