# A snapshot was deleted under a silent gateway's reader

**Found by** an independent tester (a model) of operations.

**How it showed.** `snapshot delete` succeeded without `--force` after a manager failover, while the gateway could not reach the
manager.

**Cause.** A silent gateway's last report counted as current. A new leader has none, and the gateway also accepts new readers.

**Fix.** A gateway that is down may have a reader of each snapshot that it can have received, until it returns or is fenced.
That refuses a deletion and a detach. The leader notes the first object id that it cannot have sent, so a retention still
deletes the snapshots of the outage.

**Test.** `SnapshotReaderTest.ReaderThatASilentGatewayHasNotReportedPreventsTheDeletion` and
`test_snapshot_deletion_respects_a_reader_on_a_silent_gateway`.

**Cost and limits.** The older snapshots of a dead gateway's volumes stay until `gateway fence` or `--force`. After a failover,
all existing ones count as received.
