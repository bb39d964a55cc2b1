# An existing volume was reported as created

**Found by** an independent tester (a model) who followed the manual as a customer.

**How it showed.** `volume create db --if-not-exists --json` printed `{"created": ["db"]}` for a volume with data, which a script might then
format. `volume delete --if-exists` reported an absent volume as deleted.

**Cause.** The command line printed its arguments.

**Fix.** The reply lists the volumes that the request left unchanged, and the output omits them, as it does for snapshots. It has their indexes, and the
request ledger drops them. Names doubled the reply, which the ledger then no longer recorded; `RecordedAnswersOfACallerAreBounded` showed that.

**Test.** `test_conditional_volume_commands_report_only_their_changes`.

**Cost and limits.** None. A manager of 0.3.0 sends no such list. If a deletion is repeated after a failover, an absent volume counts as
deleted, since the first attempt may have deleted it.
