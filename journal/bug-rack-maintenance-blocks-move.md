# A rack's maintenance prevents the move that `ok-to-stop` waits for

**Found by** an independent tester (a model) of the core, on real processes. Release 0.3.0 has it too.

**How it showed.** With three racks, a volume was created while the first restarted, and got two voters of some groups in the second. The documented procedure then put the second in
maintenance, and `node ok-to-stop` failed until that ended. `health` was `ok` throughout.

**Cause.** The balancer moves no copy of a group with a voter in maintenance, and takes no source that is in maintenance.

**Not fixed.** The procedure now waits for `rack_exposed_group_count` to reach 0 before each rack. Allowing such moves was rejected without a prototype: a move could then start between a successful
`ok-to-stop` and the restart, which that rule exists to prevent.

**Test.** `RackOutageTest.NextRackMayStopAfterACreationDuringARackRestart`, an expected failure that also checks the remedy.
