# A request that agreed with a later one left no stamp

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** One orchestrator resized a volume, read it, and sent a `DeleteVolume` that was delayed. Another resized it further with an
older revision, which is accepted because resizes do not conflict. The delayed deletion then succeeded. In the same way, a delayed
forced detach ended a later attachment.

**Cause.** The check admitted a request if all later ones had its target, but the stamp was updated only if there was no later one at all.

**Fix.** Both use `has_later_conflict`, so each request that can take effect outdates the earlier revisions.

**Test.** `RequestOrderTest.RequestThatAgreesWithALaterOneOutdatesItsOpposite`.

**Cost.** None.
