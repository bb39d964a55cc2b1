# A flooding API caller got few answers

**Found by** the storm benchmark on separate machines, whose flood lists volumes.

**Cause.** The admitted calls do not starve. All listings share 1,000 tasks of 128 groups a second, so that they cannot occupy the manager, and that rate predicts the
answers. One caller with 64 concurrent calls for 4 s, on a loaded machine:

| Groups in a page | Limit | Answers | Refusals |
| --- | --- | --- | --- |
| 1,001 | 500 | 492 | 20,006 |
| 2,000 | 250 | 235 | 25,590 |
| 4,000 | 125 | 106 | 23,952 |

With pages of 1,000 volumes of eight groups, that is 16 answers a second among thousands of refusals.

**Fix.** None. The manual now states the rate. A higher one would take the manager's time from heartbeats and repairs.

**Test.** None, since the product is unchanged.

**Cost.** None.
