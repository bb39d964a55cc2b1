# A waiting read made a migration's destination fence itself

**Found by** an independent tester (a model) of clients.

**Symptom.** A read of a block without an intact copy waited on a migration's destination. The first write then got
`EIO`, and the volume stayed unusable on both gateways.

**Cause.** Since such a read no longer delays a fence, it retries during the opening, with the attachment that the
opening has found in its group. The manager's fence, which has the destination's own grant, refused it, and the gateway
took that for a newer writer.

**Fix.** During an opening a refused read only retries. The opening's own barriers and fences detect a newer writer.

**Test.** `DamagedBlockTest.WaitingReadContinuesThroughAPromotion`.

**Cost.** None.
