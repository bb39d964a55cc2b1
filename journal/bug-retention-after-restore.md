# A restored schedule deleted a protected snapshot

**Found by** an independent tester (a model) of restores. The manual had it as a caveat.

**Symptom.** If only a protection or a schedule had changed since the backup, the restored schedule deleted
snapshots that the change had retained.

**Cause.** Only a merge pauses retention, and such a change left nothing outside etcd to start one.

**Fix.** `snapshot protect` and each change of a schedule raise the import version of the affected volumes by
two, and succeed once a group has committed it. Every release stores that version and reports it as rollback
evidence, and only its parity concerns imports. Retention skips a volume until two voters of each group have
reported.

Rejected: a new field in the groups' state, which needs a format version. Pausing retention after every
failover, which would stop it in normal operation.

**Tests.** The three `Schedule` tests of `restore_evidence_test.cc`.

**Cost.** One commit in each group of those volumes, paced like snapshots. For a volume without a quorum, the
change takes effect but the command reports a timeout.
