# An abort succeeded after the destination had written

**Found by** an independent tester (a model) of gateways.

**Symptom.** `volume migrate --abort` exited with 0 after a write through the destination, if that gateway had restarted
with a lost or unwritable state file, or if the request overtook its assignment.

**Cause.** The destination answered from its memory, and took the kind of the request from its saved assignment. A code
review added two cases: a restart also forgets a release, and a failed abort left a group peer's write waiting.

**Fix.** A release request names the revision that the gateway must have received. A standby then reads the first
group's fence with a barrier, and promotes itself if that has its grant. For a write that follows a forgotten release,
the source reports that its session was displaced, and the abort fails. A volume that waits for its promotion stays in
the list that `advance_attachments` visits. Saving the promotion before the first write was rejected, because a
migration must work on a full file system.

A second tester found that a source without its state file reported nothing. An opening now also reports that a group
had the grant before its own, which after an abort is the destination's.

**Test.** `StaleGatewayTest.AbortFailsIfTheDestinationHasForgottenItsWrite`,
`AbortFailsIfTheDestinationWritesAfterForgettingItsRelease` and `FailedAbortLetsAGroupPeerTakeOver`.

**Cost.** One barrier for each abort. [bug-handover-evidence.md](bug-handover-evidence.md) made the report survive
the source's restarts.
