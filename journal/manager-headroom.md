# The manager under overloaded hosts

## Problem

On 400 real hosts with 12,000 disks, release 0.4.0's leader was 85 to 98% busy, and `status` took up to 7.7 s. In the loss of a rack,
`snapshot create --all` failed after 123 s with "its nodes have not answered". `bench control-plane` showed none of this, because its
emulated hosts answered at once, never changed a primary, and filled a copy in no time.

## The reproduction

`control-plane --overloaded` adds these.

| Emulated | On the real hosts |
| --- | --- |
| 1,000 takeovers a second. The old primary lags for 300 ms. | 250 to 650 a second, and hundreds of degraded groups |
| A commit takes up to 200 ms. | A median write took 101 ms. |
| A node fills one copy in 400 ms, and `rack_timeout` is 5 s. | A rack's rebuild took 57 s, for 80 copies on each survivor. |
| One group for each 1,000 disks commits nothing for 58 s. | 11 groups were unavailable, and the longest write took 58 s. |
| Heartbeats are up to 30 ms late, and one in 1,000 by 300 ms. | Not measured, so this is a guess. |
| A proxy delays each request to etcd by 10 ms. | Likewise |

Without the stalled groups, the old build's snapshot succeeded in 90 s. So waiting behind repairs did not reproduce the failure alone:
it took a stall of over 20 s, with a timeout that counted from the task's start.

## Results

400 hosts and 12,000 disks with TLS, on ten reserved CPUs of a VM whose other CPUs were saturated. Both builds are Clang's `-O1`,
so a release build should do better. `perf` sampled the managers. Runs alternated, except the first.

| | Target | Before, two runs | After, three runs |
| --- | --- | --- | --- |
| Leader's thread with takeovers | 30% | 71, 75% | 45, 47, 47% |
| While the rack's voters are replaced | 30% | 99.5% | 99% |
| From then to the snapshot's end | 30% | 87, 88% | 79, 80, 82% |
| Longest `status` with takeovers | 200 ms | 74, 138 ms | 62, 76, 100 ms |
| Longest `status` during the replacement | 200 ms | 815, 925 ms | 556, 594, 594 ms |
| Third voters for 28,800 groups | 5 s | 24, 31 s | 12.1, 12.2, 12.3 s |
| Creating and attaching | 20 s | 24, 28 s | 23.5, 23.7, 23.8 s |
| `snapshot create --all` | Succeeds | **Failed twice** | Succeeded, in 81 to 82 s |

Those three runs preceded the fix under "Wrong guesses". One after it had 48%, 12.6 s and 21.8 s, and its snapshot succeeded.
The machine's load matters. Earlier, with less of it and without the stalled groups, the old build had 62%, 17 s and 21 s.

**100,000 disks on 1,000 hosts are not reached.** The one attempt had not created them after 225 s, with the leader 85% busy, and was stopped.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| A task expires only if neither it nor its request has progressed. Progress is another task's success, or fewer groups to wait for. | The snapshot succeeds. A stalled volume of a large request now fails later: 20 s after the last success. |
| Groups that a request waits for have their own queue, with a quarter of the visits. 32 tasks start for each stored backlog. | In virtual time, one snapshot or creation ends while over a quarter of a rack's repairs wait. Without the queue it ended after the last. With the row above, and on the less loaded machine, one run had 61% and 14 s: no cost to repairs. |
| No barrier for 500 ms after a report shows a takeover | Each takeover had cost a commit, with its probes. This is nearly all of the fall from 73 to 47%: that phase is not saturated. |
| The reconciler and `status` run up to eight steps when their timer is late. | They ran one step in each iteration, and a busy iteration takes 12 to 15 ms, not 2. In virtual time with 10 ms iterations, 4,000 commits take under 0.9 s instead of 1.29. In the benchmark it was measured only with the row above. |
| `status` prefetches groups, and no longer scans all volumes for lost standbys. | The scan was 0.6% of the thread at 12,000 disks. A group costs about 3 µs, before and after. |
| No catalog write when a primary returns to the first voter | Not measurable: the balancer makes at most 64 such transfers a second. |
| `join` reads names from the configurations, and walks no credential directory. | The fourth hundred of gateways took 5.6 s of CPU instead of 8.2, and the first 5.1. For nodes, no gain was visible. |

About 50 ms of a `join` do not depend on the fleet. It still reads the other daemons' configurations, about 15 µs of CPU
for each gateway and 30 for each node, so it is not strictly linear. An index would miss the operator's edits of those files.

## Wrong guesses

- We expected a few large costs. The profile is flat, and about half of it is receiving, decoding and sending small messages.
- The first version of the barrier's delay also applied to a stall that the reconciler itself had just found. After a cold start,
  `status` then said `ok` for groups without a primary. `HealthIsNotOkWhileGroupsWaitForTheirFirstElection` caught it.
- We expected creation to wait only for the thread. It also waits for etcd, whose transactions were nearly full: 1,186 of them had
  121,600 writes. Node records had 39,354 of those, each volume's record 5.9, and each stripe one.

## What remains

1. **Fewer messages.** A node reports each change of term or primary after 2 ms, in a message with all its statistics. A real node also sends
   changed sizes in a second message after each heartbeat, which the emulation still hides. Let both ride on the periodic heartbeat.
   The leader also sends 3,200 keep-alives a second, and looks up a node's resolved addresses for each heartbeat (1 to 2%).
2. **The node's record for each new group.** At 1,000 hosts it probably fills the transactions. Its mark must be durable no later than the
   volume's readiness, so save it then, and only if it has not been saved since that group's report. That changes a rule of the restore.
3. **etcd's 127 changes in one transaction at a time.** A rack of 100,000 disks changes 94,000 stripes, so 5 s need larger records or pipelining.
4. **`status` off the thread, or from counters.** At 3 µs for each unsettled group, such a rack costs 0.7 s for each request.
5. **The sweep** visits up to 33,000 groups a second that only wait for a fill. A lower rate would delay every timeout that depends on it.
   They need a due time each.
6. Four shards for each emulated host, and the run at full size. An interrupt does not end the benchmark's pending request.
7. A snapshot still fails if a group stalls for 20 s beyond the request's last progress. Its pace is still 1,200 groups a second, not the guests' latency.
8. A leader that is starved of CPU does not yield. The table of conflicts and pools are not begun.
