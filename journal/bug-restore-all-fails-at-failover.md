# `backup restore --all` failed after a manager failover

**Found by** an independent tester (a model) of large fleets.

**How it showed.** The leader died while it saved the jobs. The command failed with "already exists", and a third of the volumes were restored.

**Cause.** The next leader planned the resent request from its start, and refused the targets that the first jobs had created.

**Fix.** A batch stores its request's id when it is opened. The jobs of restores have the request's order, and each is saved together with the
batch's count, so the next leader continues after that count.

**Test.** `JobTest.RestoresContinueTheirBatchAfterAFailover` and `test_restore_of_all_volumes_survives_a_manager_failover`.
