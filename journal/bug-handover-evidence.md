# A restarted gateway misjudged whether another had written

**Found by** an independent tester (a model) of the fixes for former clients.

**Symptom.** A gateway that restarted during two overlapping resizes refused its only QEMU for good. And after
`volume migrate --abort --force`, a source that died during its opening accepted its QEMU at the next start, whose
write replaced the destination's. A volume's `attachment_id` also repeated after a migration away and back.

**Cause.** An opening took any grant between a client's and its own for another writer's. That is wrong for the
gateway's own renewals. And its fence replaced that evidence before the verdict was stored anywhere.

**Fix.** One number decides: the handover grant, the last with which the volume's writer has changed. A client
continues only if it was served with at least that grant. A new attachment and a migration's destination set it to
their own grant. Every fence carries the highest that its gateway knows or has read, so it commits with the fence that
replaces the evidence. The catalog has it for completed migrations, and `attachment_id` includes it.

A fence has no spare field before format version 3, so the number is in the upper bits of the restart count, of which
the groups use only the order. A fence of an earlier release has none, and is judged as before. Release 0.1.0 would copy
such a count to its other volumes after a rollback, so it has a checksum of the volume and the grant.

Rejected: saving the verdict between the opening's reads and its fence. The state file may be unwritable, and the
manager absent. The first version also counted the manager's fences as handovers. The new test failed, because a resize
starts each new group with one.

Another tester (a model) found that both symptoms returned after a revert of a consistency group, which raises grants to 2^40. The
record held only grants below 2^23. It is now an offset from a base that follows the fence's own grant, so any grant works. A
handover more than 2^23 grants back is rounded up, which can only refuse a client that has been away for that many renewals.

**Test.** `FormerClientTest.ClientContinuesAfterARestartDuringTwoRenewals`,
`SourceThatDiesAfterItsOpeningFenceStillFindsTheHandover` and `AttachmentIdChangesInAMigrationAwayAndBack`;
`HandoverRecordTest`.

**Cost.** Restart counts in log messages are large numbers. A migration that a manager of 0.2.0 completes does not
count for `attachment_id`. No fix has been tried for that, and
`tests/known_issues/test_older_records.py` shows it.
