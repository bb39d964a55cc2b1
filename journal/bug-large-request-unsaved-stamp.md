# A large attach without an effect left no durable stamp

**Found by** an independent tester (a model) of operations.

**How it showed.** A forced detach was delayed. An attach of 65 volumes that were attached already succeeded, and a client started. After
a manager restart, the detach was accepted, and the client got `EIO`. With 64 volumes it was refused.

**Cause.** A request for over 64 volumes leaves its stamps to its tasks' saves, and a task with nothing to change saves nothing.

**Fix.** `ClusterState` remembers the volumes whose stamp is unsaved, and the reply first saves those that are left. That covers each kind
of request, also a failed one.

**Test.** `RequestOrderTest.LargeRequestWithoutAnEffectOutdatesItsOppositeAfterAFailover`.

**Cost.** Such a request writes one record for each volume, without pacing.
