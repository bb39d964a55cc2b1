# The certificates of workers, API daemons and exporters expired without an alert

**Found by** an independent tester (a model) who acted as a customer.

**Cause.** Only the statistics of nodes, gateways and managers had an expiry.

**Fix.** The greeting of each connection to a manager has the expiry, and is repeated after a renewal, which keeps the TLS session. The status lists those of
the connected workers and API daemons. An exporter adds its own, because a manager cannot tell it from a person with its role.

**Test.** `test_metrics_have_the_expiry_of_a_worker_certificate`.

**Limits.** A daemon of 0.3.0 announces none. The credentials of people and tenants are not reported.
