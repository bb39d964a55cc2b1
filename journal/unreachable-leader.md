# A leader that nobody can reach

## Problem

Leadership depended only on reaching etcd. A leader that had lost its listener, or was behind a firewall,
kept renewing, so nothing was rebuilt while two good standbys waited.

## Options

| Rule | Verdict |
| --- | --- |
| Resign after some seconds without a node | With every node down, leadership would rotate without end, just when operators need `status`. It also misses a leader that one node of 400 reaches. |
| Connect to the own listener | Finds a lost listener, but no firewall or partition. |
| Resign if more daemons wait at one standby than the leader serves | Chosen. |

A daemon without a leader already keeps a connection to every standby, and every manager already rewrites
a record in etcd. The record gains the number of waiting daemons, so the rule costs no message.

It cannot flap. Let A and B be the sets of daemons that reach two managers. The first resigns if |B − A| > |A|.
The second would resign if |A − B| > |B|, and |A − B| ≤ |A| < |B|.

With TLS only node and gateway credentials count, each once. Otherwise a read-only client could depose the
leader by opening connections.

A process whose listening socket fails for good now ends, so its service manager starts it again.

## The standby's watch

A standby treated its copy as current if its leader key equalled etcd's. That assumes a watch without gaps,
which etcd 3.4 breaks after a compaction (etcd-io/etcd#17529).

Checking the sequence number within one leader's session was the first idea, and is not enough: the gap
can cover the old leader's last transactions and end at the election. So an election continues its
predecessor's sequence, and any step other than one discards the copy. The leader key is also read before
the records, because the first event needs a known predecessor. A manager of 0.1.0 restarts the sequence at
zero, which costs one needless reread.

## etcd's alarm

At its quota etcd refuses the leader's renewals. The alarm was part of the status, which only a leader
produces, so the alert could never fire. Standbys now put alarmed members in their `NotLeader` message.

## A deposed leader's answers

A fault test listed a deleted volume right after a paused leader had resumed. A request that changes nothing
waited for no transaction, and the expiry timer restarted when a renewal's reply was handled, even one from
before the pause. Every administrative request except `status` now waits for a transaction that was sent after
it arrived, which needs no clock. A reply older than `leader_timeout` ends the leadership.
