# A resent request made a later one fail as outdated

**Found by** an independent tester (a model) of attachments.

**How it showed.** A waiting `volume migrate --abort` was resent after an election. A `gateway fence` that had been issued in between failed with "another request has changed".

**Cause.** Each accepted attempt gave the volume a new stamp.

**Fix.** A resend leaves a stamp that its own earlier attempt has made. A repetition with a retry key is a new call, and still stamps.

**Test.** `test_resent_abort_does_not_make_a_later_fence_fail`.

**Cost.** None.

**Open.** After the fix, the tester's script showed the same error in one of about 100 attempts, while the machine was overloaded and etcd stalled. The cause was not traced, and no test reproduces it.
