# A read waited 4 s for its retry when the latency rose

**Found by** the simulator: `DelayedGatewayTest.BaseLoadHasNoGrowingBacklog` failed with 9 of 64 seeds, each time by a read of over 4 s.

**How it showed.** Every such read began in the first second of the network's delay. One had its data after 345 ms, and asked for a confirmation only after 4,762 ms.

**Cause.** The delay between rounds is a quarter of the hedge delay, doubled for each earlier round. While all members were suspect, a read had six rounds in 160 ms. The hedge
delay then rose from 20 to 556 ms, and those six doublings applied to the new value.

**Fix.** The delay is at most its initial value plus the age of the read. With a constant hedge delay that changes nothing, since the earlier delays add up to that bound.

**Test.** `ReadTest.RisingHedgeDelayPostponesNoRetryFarBeyondTheAgeOfTheRead`. The scenario test is unchanged, and its slowest read in 64 seeds takes 3.3 s.

**What remains.** Two of the 64 seeds now fail by a write, of 4.1 and 4.6 s. The slowest write exceeds 3 s in 9 seeds, against 10 before, so the fix does not seem to be
the cause. In both, the gateway finds no reachable member for up to 2 s, and the backlog then takes 8 s to drain. Why it drains that slowly was not traced. `DelayedGatewayTest.StartOfTheDelayCausesNoBacklog` is its expected failure.

**Cost.** While the hedge delay rises, a refused read is repeated sooner. Its delays still double.
