# A removed gateway's return ended the running restores

**Found by** an independent tester (a model). The gateway had missed a catalog restore, and its return started a second merge.

**Cause.** A merge keeps the jobs only if it continues the previous one, and a removed process never counted as awaited.

**Fix.** A removed gateway or node that missed the previous merge counts if it has answered this one.

**Tests.** `test_restore_job_survives_the_return_of_a_removed_gateway` and `ReturnOfARemovedGatewayKeepsTheJobsSinceTheLastMerge`. The fix costs nothing.
