# Two scenario tests that failed with many seeds

**Found by** the simulator, when unrelated changes shifted the timing of two tests. Both causes were in the product, and the tests are unchanged.

## Slow nodes were idle under overload

`OverloadTest.DeepQueuesKeepTheThroughputAndStarveNoVolume` needs 75% of the saturated rate, and had 73 to 81%.

We suspected resends and hedged reads. There were almost none: the nodes received 1.53 requests for each completed one, against 1.51 at the peak. But they were idle for
27% of the time, since each gateway's shared window held only one to four pieces. It replaces the windows of over eight flows, and had the minimum of one.

It now has the minimum of eight flows: 32 MB/s or eight pieces, whichever is less. `SharedWindowDelayTest.LongDelayLeavesOnePieceForEachFlow` shows it.

| Variant | Seeds | Share of the saturated rate |
| --- | --- | --- |
| Before | 20 | 73 to 81% |
| The probe lowers the limit only by the window's share. Not kept. | 4 | 74 to 79% |
| The probe does not lower it. Not kept. | 4 | 77 to 81% |
| **The minimum of eight flows** | 16 | 83 to 88% |

**Cost.** Where a gateway's busy volumes together get under 32 MB/s, they keep up to eight pieces in flight, as eight separate flows do, and other requests can wait behind more of
them. Above that rate the minimum does not apply. No benchmark was run.

## The contention signal dropped to zero

`FairnessTest.DelayOfAnotherGatewayStaysBounded` with large reads failed with 8 of 40 seeds. In a trace, the tolerated delay jumped from 0.09 to 1 ms about once a second, for
up to 32 ms. The window grew from 3 to 16 pieces, and a quiet volume's reads took 3 to 4 ms instead of 0.75.

`PeakRequestRate` ignored every report below its peak. So when the peak expired, the rate was zero until the next Ping or Pong, however busy the other gateway was.

It now falls to the highest later report. `PeakRequestRateTest` shows it. None of the 40 seeds fails, and the worst measurement is 77 to 91% of the bound.

**What failed.** That change alone held each peak for its whole lifetime twice, at the node and at the gateway. A bulk flow then recovered too late in 3 of 16 runs of
`BulkVolumeYieldsOnlyWhileAnotherGatewayHasSmallRequests`. So at the gateway, a node's report replaces its previous one.

**Cost.** Bulk flows lose the bursts that they sent in those gaps.

## Other tests that depend on their seed

| Test | Failed before | After |
| --- | --- | --- |
| `BulkVolumeYieldsOnlyWhileAnotherGatewayHasSmallRequests` with large reads, which compares means of 20 requests | 2 of 40 | 1 of 40 |
| `DelayedGatewayTest.BaseLoadHasNoGrowingBacklog`, whose slowest read takes 4.8 s against a bound of 4 s | Seeds 2 and 6 of 0 to 15 | The same two |
| `LargeWriteFairnessTest.DelayOfAnotherGatewayIsBoundedInEveryWindow` | 7 of 16 | 2 of 16 |
