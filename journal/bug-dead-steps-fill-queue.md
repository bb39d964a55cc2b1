# Queries of a large snapshot grew a gateway's step queue without a bound

**Found by** an independent tester (a model) of the gateway.

**How it showed.** Repeated `NBD_OPT_INFO` added 50 MiB in 20 s, and another large volume's read then waited 124 s.

**Cause.** Each query created a session, whose next step stayed queued after its end and took its interval of 200 us.

**Fix.** A group set removes its step when it ends or starts over.

**Test.** `test_finished_snapshot_queries_do_not_delay_another_volume`.

**Cost and limits.** Each removal scans the queue, which has about one step for each large volume that is opening.
