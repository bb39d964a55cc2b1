# Manager failover in 5 s at 1,000 hosts

## Problem

With 1,000 hosts and 400,000 groups a failover took 10.8 s after a kill and 12.8 s after a pause,
and 16.3 s with 350,000 snapshots. It ends when every node and gateway has registered with the new
leader and `status` is `ok`. That definition has not changed.

The figures here come from `bench control-plane` under `perf`, on a 32-core machine whose memory and
disk were shared with builds. Each is one run. The old code took 7.4 and 8.5 s there.

| Phase, after a kill | Before, s | After, s |
| --- | --- | --- |
| Until the election is won | 1.9 | 1.95 |
| Reading the catalog from etcd (150,000 keys) | 0.5, during the timeout | None |
| Building the leader's state | 0.8 | 1.1 with decoding, during the timeout |
| Registrations, 1.2 million reports, and assessing every group | 4.7 | 2.6 |
| Total | 7.4 | 4.6 |

After a pause, each client also spent a second on the paused manager in every round, and so did each
`status` command that polled for the end.

With 350,000 snapshots and without `perf`, the final code took 4.3 s after a kill and 4.1 s after a
pause. The changes were measured together. The profile shows what each one removed.

## Finding the leader

A client used to try one address at a time, and a standby closed its connection. Now a client
without a leader connects to every manager. A standby keeps the connection and repeats `NotLeader`,
and greets it with `KeepAlive` once it leads. Only then does the client send.

The connections and their TLS handshakes thus happen during the election timeout, and a paused
manager delays nobody. The standby's rate limit for rejections and its queue of deferred messages
are gone. A pause cost 1.1 s more than a kill, and now costs no more. The price is one round trip
for each new connection.

A client that only waited for the greeting could not learn that the manager expects TLS, because
the manager waited too. It now opens with an empty message.

A leader's address in `NotLeader` was rejected: a standby knows only the dead leader's. A shorter
connect timeout was rejected, because timeouts that close connections feed an overload.

The first version retried a dead address every 50 to 100 ms. The emulator, whose one thread runs
2,000 clients, spent a whole core on that, much of it in io_uring's cancellation by descriptor. A
failed connect now needs no cancellation, and the delay doubles up to 200 to 400 ms. In one run on an
overloaded machine the emulator got a fifth of a core, fell behind in closing its sockets, and
reached its limit of 20,000 descriptors.

## The standby's catalog

| Option | Verdict |
| --- | --- |
| Read etcd when the leader misses a renewal | The old design. With 350,000 snapshots the read and the load ended about 2 s after the election. Both standbys also read everything whenever etcd was slow |
| A change log in a ring of keys | Needs no stream, but doubles the bytes written and misses edits by hand. Not built |
| A standby applies each change to a complete leader state | Every index would need a second update path, for records that arrive in any order. Not built |
| Watch into a map of encoded records, and build the state when the leader misses a renewal | Chosen |

Safety does not depend on the mirror being current. Every transaction rewrites the leader key with
a unique value, so a mirror holds the current catalog exactly if it holds the current leader key.

- Before the election, a standby builds its state only from a mirror whose leader key equals the one
  that it polled. Its claim is a compare-and-swap on that key. Any other poll discards the state.
- Otherwise the winner waits until the watch has delivered its own claim.
- Values are compared, not revisions, because a restored etcd reuses revisions. For the same reason
  a broken or stalled watch is never resumed: the mirror reads everything again.
- The prepared leader's writer holds back all changes and all output until the election.

`StandbyTest` stalls the watch before the last change. Its first version passed with either check
removed, because the mirror noticed the stall after 1.5 s and the election took 2 s. It now uses a
1 s election, and fails without either check. The simulator's etcd also fails and stalls watches.

The watch costs each standby about 20 µs for each snapshot. It replaces ten polls a second, so an idle
standby fell from 0.9% to 0.15% of a core.

With 350,000 snapshots the preparation takes 1.1 to 1.9 s, and the timeout hides 1.4 s of it. Many
more snapshots will lengthen a failover again. The next step would be to load them after the groups.

## Reports

The time went into cache misses: each report was a protobuf object in its node's hash table, and
each group was visited in the random order of those reports.

| Change | Seconds of the leader's profile, before and after |
| --- | --- |
| Reports are plain structs inside their group | Assessing groups: 0.67 to 0.09 |
| A heartbeat's groups are prefetched in passes, and a count precedes the walk over a volume's snapshots | Recording and checking reports: 1.58 to 1.08 |
| A flag saves insertions into the unsettled set, and the queue is sorted by id and prefetched | Queue and set: 0.72 to about 0.25 |

The leader's memory fell from 763 to 622 MiB. The node directory is also encoded once, not for each
of 2,000 registrations.

Digests instead of full reports were not built. The new leader needs each member's size and role
anyway, so the standbys would have to receive every report all the time.

Huge pages for the whole heap were tried again, side by side at 400 hosts. They saved 10% of the CPU
for snapshots and nothing in creation, failover or a cold start, and cost 60 MiB.

The emulator had its own cache misses, a second of them in each failover, and now prefetches too. It
also reports snapshot epochs and counts as real nodes do.

## Cold start

A mass failure used to end as soon as at most two hosts were silent, because every new leader starts
in one, and a host that died with the old leader must be replaced promptly. So the last two hosts to
boot lost members. The detector now tells the cases apart: if over a third of the nodes have
restarted or timed out, the hold lasts until the last host is back, or none has returned for 30 s.
The cost is that a host which died in a power loss is replaced up to 30 s later.

A wrong guess: a gap of 14 s before etcd served looked like the replay of its log. etcd serves 1.1 s
after its start with 150,000 keys. The rest was the benchmark stopping emulated hosts while their
thread was busy reconnecting, which is not part of the reported time.

## Snapshots and creation

Kernel time was 43% of the leader's CPU in both. With 1,000 nodes nearly every command was a packet
of its own. `NodeBatcher` holds routine commands for up to 100 ms, only while there are more than
one for each node in that time. Repair and fences are never held.

| Leader's CPU at 1,000 hosts, s | Before | After |
| --- | --- | --- |
| Snapshot of 50,000 disks | 21.4 | 14.1 |
| Of that, kernel | 9.3 | 5.0 |
| Creating 50,000 disks | 69 | 41 |
| Of that, kernel | 30 | 16 |

The idle cost of 0.3 cores is included. The gain in user time comes from the reports above, from not
revisiting a group after its snapshot update, and from a hash table of volumes. A request for all
disks also runs in the order of their gateways, so that one update carries many. The benchmark's
disks were already in that order, so this was not measured.

A snapshot of all disks then took 16 s. After large requests began to poll every 25 ms
([fleet-scale.md](fleet-scale.md)), it took 21 to 27 s on a busier machine. The suspect is the limit
of three pending transactions, which now applies once in each poll; that was not isolated.

A snapshot still takes four etcd operations, and a deletion three. The pending record cannot be
dropped, because a new leader or a restore finishes a snapshot from it.

## An idle manager

The cost is the wake-ups, at about 80 µs each on this VM; the profile is flat. With six nodes, 60 a
second were heartbeats and 40 were the failure detector's ticks.

| Three clusters side by side | Leader | Standby |
| --- | --- | --- |
| Before | 1.26% | 0.86% |
| Ticks every 100 ms unless a node is about to be late; the watch | 0.96% | 0.14% |
| Idle nodes also align their heartbeats, 16 to a phase | 0.74% | 0.16% |

At 1,000 hosts the leader still uses 0.3 cores, two thirds of it in the kernel, for 12,000 heartbeats
and 8,000 keep-alives a second. Fewer would slow the detection of failures, so they stay.

## A 64 TiB clone

Its 8,192 groups each commit a barrier, and the reconciler starts 16,000 commits a second in a small
cluster to protect foreground latency. That limit is 0.5 s of the 0.8 s, and was left alone.
