# A snapshot was deleted without `--force` under its reader

**Found by** independent testers (models) of backups, of operations and of the control plane.

**Symptom.** An export or an NBD client lost its snapshot after a manager outage, a clock step or a gateway pause, with
a slow pipe, or in a paced deletion. Another tester found that a refused `volume detach a b` still detached `a`.

**Cause.** A hold ended at a wall-clock time. A silent gateway counted as one without clients. An export's event loop
hardly ran between blocking writes, so its renewals timed out. A deletion checked for readers only at its start. The
tasks of a detach were independent.

**Fix.** `HoldExpirer` removes a hold after 60 s without a renewal on the leader's monotonic clock. A silent gateway's
last report counts, and a new leader waits for a gateway's first. A slow export waits for an overdue renewal. Each
snapshot is checked again when it is deleted. The tasks of a detach share one `UnanimousCheck`.

**Test.** `SnapshotReaderTest`. The slow pipe and the paced deletion were checked only by scripts on real processes.

**Cost.** A killed command's hold lasts up to 60 s from the last failover. The reader of a dead gateway counts until
that returns or is fenced.

**Regression.** An independent tester (a model) found that a failover failed a deletion halfway, because a gateway that
had not yet reported counted as a reader. The deletion now waits for the report or the gateway's timeout
(`ManagerTest.SnapshotDeletionWaitsForTheFirstReportOfItsGateway`).
