# Another refusal suppressed the warning about an incompatible release

**Found by** `test_listener_answers_another_wire_version_with_its_own`, which now and then never saw its log line.

**Cause.** `Channel::refuse_peer` logged at most one warning a second for all causes together. The test shares its
cluster with tests that send HTTP to the same listeners. An operator could lose the line in the same way, for as long as
a port scanner or a health check kept connecting.

**Fix.** Each error code has its own throttle.

**Test.** That test now sends HTTP first. Without the fix it then failed for both the manager and the node.

**Cost.** A thread logs up to four such lines a second instead of one.
