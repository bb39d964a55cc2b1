# Slow devices let a rebuild fill a slow link's queue

**Found by** `test_rebuild_on_slow_links_declares_no_healthy_node_dead`, which now and then failed on a loaded machine.

**Cause.** The [fetch window](pacing.md#the-network) tolerates a queueing delay of twice the two nodes' device delays,
because those include the wait for a busy thread. They also include the device's own time, and had no bound. With three
copies of the test and six busy loops on one core, the nodes reported device delays of 75 to 100 ms, so the window
tolerated about 400 ms. A switch queue then reached 1.01 MB, or 670 ms, which is above `node_timeout`.

**Fix.** The tolerance is at most 20 ms. Saturated threads had added under 4 ms.

**Test.** `FetchWindowTest.SlowDevicesDoNotPermitALongNetworkQueue` had a queue of 375 ms without the fix.
Under that load, the system test had a longest queue of 0.33 to 1.01 MB in 18 runs before the fix, one of which failed. After
it, 12 runs had 0.28 to 0.55 MB. So few runs cannot show that the system test never fails.

**Cost.** If threads wait over 20 ms for a core, the window shrinks and the rebuild slows. `SaturatedRebuildTest` still passes.
