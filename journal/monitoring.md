# Monitoring

## Problem

An operator needs alerts for 400 hosts, and must find the volume or node behind a latency rise within
a minute. Neither may add work to a node's or gateway's event loop. The options were compared by
reasoning.

## Where the metrics are served

| Option | Verdict |
| --- | --- |
| On every daemon | The usual design, and it works without a manager. It needs 800 more listeners and scrape targets, a server certificate on each gateway, and formatting on the I/O threads. |
| On the manager | Formatting 75,000 series would delay failure detection, and the target moves with the leader. |
| **An exporter that asks for `status`** | Chosen. Heartbeats already carry the statistics. |

The cost is that there are no metrics while no manager leads; that has an alert of its own.

prometheus-cpp formats the text, but its HTTP server is not used: it would check that a certificate is
valid, and not its role or revocation. The listener is the same TLS decorator as everywhere else.

## Latency by volume

A histogram takes 18 KB, and 12,000 of them would also be too many series. A gateway keeps a count, a
sum and a maximum for each volume that is active in the current second, and reports its 8 slowest and
8 busiest. That bounds the heartbeat, needs no timer, and costs one hash lookup for each request. A
volume therefore has a mean and a maximum, but no p99.

Nodes report ten times a second, so they send a sum and a count, and only gateways send buckets.

## Checks

The end-to-end test runs Debian's Prometheus with the shipped rules. It requires a result for every
query of the dashboard, and four alerts to become active after the matching faults. The other rules
are checked only for syntax and for the metrics that they name. The dashboard has not been opened in
Grafana.

## Control hosts

With one control host dead, `status` said `ok` and no alert fired, although one more failure would stop
rebuilds. The manual told the operator to build that check elsewhere.

| Option for standby managers | Verdict |
| --- | --- |
| The client or exporter connects to each address in its configuration | Needs no state, but passes a standby that cannot reach etcd, and each client would judge differently. |
| Standbys register with the leader | Managers do not know each other's addresses. It has the same blind spot. |
| Each manager rewrites a key in etcd every 2 s | Chosen. It proves what a standby needs in order to lead, and the key outlives the manager, so a dead one stays listed. |

etcd members are asked for their status one by one, with the header that makes a member without a
leader fail. The reply also gives the database's size and the alarms, and the connection gives the
member's certificate. Every manager runs these checks, so a new leader already knows its predecessor's
state. Three missed checks mean down. Counting checks instead of time keeps an etcd outage from
accusing the standbys.

The same search for silent faults added: a control host whose manager never started, the certificates of
standby managers and etcd members, etcd's quota, two host labels on one address, and gateways, which
`health` had ignored. Still unmonitored are the age of the etcd backup, the certificates of
administrators and of the exporter, and the authority's own expiry after 20 years.

The three new rules have a `promtool` test with series on both sides of each threshold.

## Counters for every volume

libvirt has no statistics for a vhost-user disk, and the 16 ranked volumes do not show a given one.

| Question | Choice | Rejected |
| --- | --- | --- |
| What does a gateway send? | Increments of whole seconds, for at most 256 active volumes in a heartbeat. A lost heartbeat loses its counts. | Totals restart with each gateway and migration, and need an entry for each idle volume. |
| Which latency? | The sum, and the count above 10 ms. | A histogram multiplies the series by five. |
| How does the exporter get them? | In pages of 1,000 volumes. | In the status, 50,000 would be one step of the manager's event loop. |
| A first late write | `late_requests_total` exists from the attach, and the runbook uses it. | A zero for each cause is 19 more series for each volume. |

With 5,000 attached volumes and clang -O1, a scrape took 0.13 s, had 3.2 MB, and added 32 MB to the exporter. 50,000 should cost ten times that; they were not run. The manager's
cost for the increments was not measured.
