# A copy counted although it was seconds behind

## Who found it

An independent tester (a model) of earlier leads.

## How it showed

With one node behind a link of 10 Mbit/s, `status` was `ok` 8 s after the last write. A salvage from that copy lacked
every write of the last pass.

## Cause

A backup lagged only after a second without any progress, however far behind it was. Nothing watched the primary's own
copy.

## Fix

The primary times one committed entry at a time for each voter, itself included, and reports those that take over a
second. The time starts at the commit, so a delay common to all voters does not count. Such a copy degrades its group,
and is none for `ok-to-stop` or an eviction.

It is not `kLagging`, which replaces a member and releases its cached entries, and not `kIncomplete`, which would keep a
drain from moving it.

The first version replaced no such copy. Three tests of `GrayTest` then showed that the groups of a slow node stayed
degraded. A node that has been slow for a third of `member_timeout` now loses delayed copies, like lagging ones.

Five real nodes with links of 40 Mbit/s and 50 ms for each device operation ran 512 concurrent writes for 60 s. Before
and after, no node had a fault, no voter changed, and about 60% of the samples were `unavailable` for stalled requests.
The share of `degraded` rose from 2% to 20%.

## Test

`CopyDelayTest` and `test_status_does_not_count_a_copy_that_is_seconds_behind`.

## Cost

An overloaded cluster is `degraded` while a third copy really is that late. Detection takes 1 to 2 s, and starts anew
with each primary. A primary of 0.3.0 reports nothing.
