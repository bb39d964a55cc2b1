# Substitutes stayed in a shared rack after a third rack had returned

**Found by** an independent tester (a model) of the core.

**How it showed.** Two of four racks failed, and one returned. Half of the groups kept two voters in one rack until `rack_timeout`, so the next rack's outage stalled them.

**Cause.** Their substitutes were placed while two racks worked. A deferred fill keeps a group incomplete, and the balancer moves only complete groups.

**Fix.** The reconciler replaces such a substitute by one in a rack of its own, on a node that has been stable for `rebalance_delay`. The new one makes up for
the same absent member, so its fill stays deferred, and that member's return cancels it. The former substitute is retired with its data.

That alone left a third of the exposed groups. Their substitutes were complete, but they kept the absent member for its rack's return, and a group with a retired
member does not move. That wait now ends once three racks work.

**Tests.** `RackOutageTest.UnfilledSubstitutesLeaveASharedRackOnceAThirdRackWorks`, and its counterpart for filled ones.

**Cost.** One more change of voters for each such group. A complete substitute is copied again, even if the absent rack returns soon.
