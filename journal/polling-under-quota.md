# Polling under a CPU quota

## Problem

A gateway that needs 0.3 CPUs had a quota of 0.75. It polled that away, and was throttled in 110 of 114 periods: 5.6 to 5.9% of its
writes took over 10 ms. The [back-off](event-loop.md) after a long yield did not help, since 50 ms of polling reset it.

## Options

| Option | Verdict |
| --- | --- |
| Read the quota at the start | Not enough. systemd and Kubernetes change it on a running process. |
| Poll for a share of each period | Not built. The process cannot know what the rest of the period, or another process of the cgroup, will need. |
| Back off after each throttling | Each new attempt makes up to 100 ms of requests late. |
| Never poll under a quota | Safe, but costs 0.1 to 0.3 ms a request in every container with a generous limit. |
| **Poll if the quota covers the pollers and one more CPU, until the first throttling** | Chosen |

A thread of its own reads the cgroup files each second, because they can block. A quota that equals the affinity cannot throttle, and
allows polling too.

## Result

One run, clang -O1, 3,000 IOPS, with the quota set on the running gateway: no late write in 14,879, a p99 of 0.9 ms, and one throttled period
of 112. That period came before the measurement, in the second that it takes to notice a new quota.
