# An unforced detach took a volume or a bitmap's base from its client

**Found by** an independent tester (a model) of clients.

**Symptom.** A `volume detach` that overlapped `volume migrate --finish` succeeded under a connected guest. Another
succeeded while a reader of an attached snapshot used an older one as the base of its dirty bitmap. Both clients got `EIO`.

**Cause.** The release request overtook the assignment that ended the standby, so the gateway answered whether the
standby had written. And the gateway counted snapshot sessions, which a base does not have.

**Fix.** The gateway answers only after the revision that the request names, and counts every open snapshot.

**Test.** `AttachmentTest.AnswersAReleaseRequestOnlyAfterTheRevisionThatItHasOvertaken` and
`StaleGatewayTest.DetachSparesTheBaseOfADirtyBitmap`.

**Cost.** A detach waits for an assignment that is being sent to its gateway.
