# Reloading a gateway

**Problem.** A gateway's restart stalls every disk of its hypervisor for about 300 ms: the identity check, the connections to the nodes, and
a fence round of three commits in each group. Clients then add their own reconnection delay, and plain export names become unclean.

## Protocol

The *successor* is a new process that connects to `reload.sock` in the data directory, where the running *predecessor* listens. A *unit* is the volumes of one
consistency group, with their snapshots and the clients' connections. Reloads need cluster version 4, and one user and PID namespace for both processes.

| Step | Message | Sender | Before it is sent |
| --- | --- | --- | --- |
| 1 | `Hello` | Successor | It has loaded its configuration and credential. The message has its range of handover versions. |
| 2 | `Offer`, or `Refusal` | Predecessor | It *suspends* itself: it stops accepting, lets NBD handshakes end, leaves the manager, and saves the state file for the last time. The message has the locks, the listeners and the session id. |
| 3 | `Ready` | Successor | It starts suspended from the state file, as after a restart, but *owns* no volume. It connects to the nodes of all groups. |
| 4 | `Transfer` | Predecessor | It *drains* one unit: the front ends submit no more requests, and the others complete. It destroys the unit's sessions. The message has their state and the connections. |
| 5 | `Ready` | Successor | It serves the unit. Steps 4 and 5 repeat for each unit. The last holds the connections whose export has ended. |
| 6 | `Finish` | Predecessor | It names the successor to systemd. The message has the clean plain names. It exits, and the successor *resumes*: it accepts clients, saves, and registers. |

A volume's state is its attachment's state, handover grant, release flag and snapshot clock. For each group it has the attachment epoch, last sequence number,
watermark, secured position, term, primary and membership. The nodes see the same writer on a new connection, so nothing changes in replication.

## Invariants

1. **At most one process owns a volume.** Only the owner sends its fences and mutations, or touches its clients' sockets and memory. The predecessor gives a unit up before it
   sends `Transfer`, and the successor owns it from the receipt. A process acquires a volume in one other way: it has seen its peer's exit.
2. **An attachment epoch continues only if none of its mutations is pending.** Every sequence number up to the transferred one is then acknowledged, so a delayed message of the
   predecessor is a duplicate. In every other case the new owner fences, with a new session, as after a restart. "Pending" includes the writes of closed connections.
   No answered write is kept for a resend, and one that lacks space commits as an empty mutation. A fence is conditional on the one that its round has read, so it outranks a dead peer's without any save.
3. **A consistency group has one clock.** It moves with all the group's volumes in one message. So P6 holds, also if one of them must fence.
4. **At most one process is not suspended.** Only that one writes the state file, talks to the manager, accepts clients or changes socket files. So both have the same
   assignments throughout, and no command can answer for a volume of the other process. For the manager, a reload is a reconnection of one session.
5. **A connection moves only between requests.** Every request that it has submitted has been answered. Its unparsed input moves with it. vhost-user may also move with
   requests in its inflight region, which the successor resubmits.
6. **Only `Finish` makes a plain name clean.** Until then the successor treats each export as inherited.

## Failures

Neither process closes the channel after the offer, so its end proves the peer's exit. Both send a keepalive every 100 ms, and kill a peer that has been silent
for 50 of their own intervals. That timeout only causes the exit, and nothing is acquired before the exit is seen.

| Event | Result |
| --- | --- |
| The successor fails before the first `Transfer` | The predecessor resumes. No client notices. |
| It fails later | The predecessor resumes, and fences the units that it has given up. Their clients reconnect. Only one `Transfer` is unacknowledged, so a binary that crashes on its first costs one unit. |
| The predecessor fails before the `Offer` | The successor exits. It is an ordinary crash. |
| It fails later | The successor resumes, and fences the units that it lacks. Their clients reconnect. systemd instead restarts the whole service. |
| The successor cannot load a volume within 5 s | It exits, and the predecessor resumes. |
| The state file cannot be saved within 5 s | `Refusal`. |
| A unit does not drain in 2 ms | It serves again, and is retried in the next of 16 rounds. So a slow write does not make the following ones late. |
| It drains in none | All such units drain together: their readers for up to 5 s, and then, without their rate limits, all connections for up to 5 s. Then they move anyway: a volume with a pending request fences, and an NBD connection with an unanswered one is closed. |

An attachment drains only while it serves, is a standby or has ended, so an opening, a renewal or a promotion finishes first. A promotion needs neither the manager nor a save: its fences hold the handover grant.
TCP connections drain and are closed, because their TLS state cannot move.

## Options

| Option | Verdict |
| --- | --- |
| The successor fences each volume | Not built. Three commits in every group, each as slow as the slowest group, would be within the pause. |
| `exec` in the same process | Not built. It keeps the pid, but all disks wait for the start-up and the TLS handshakes, and a bad binary has no predecessor to return to. |
| The successor talks to the manager at once | Not built. Each update and release request would have to reach the volume's owner. Suspension instead delays commands by the length of a reload. |
| The assignments travel in the `Offer` | Not built. The state file is already versioned, and its use keeps one start-up path. The cost is that a gateway with an unwritable file cannot reload. |

## Wrong guesses

- The long drain first paused all of a unit's connections. An independent tester showed that one snapshot reader with an unread reply then stalled the guest for 5 s.
- `Transfer` first omitted a volume of which only a snapshot is attached. The successor took it for a lost one, and made every plain name unclean.
- The predecessor could read the last `Ready` of a successor that had already exited, and then exit too. It now checks that process first.

## Costs

- A `Transfer` has every group of its volumes, so the pause grows with their size. It was measured only for volumes of 8 groups.
- The successor's rate limits start with a full burst, and its latency estimates and counters start empty.
- A plain name stays unclean if its export begins during the reload.

## Measurements

`tools/systemd/run.sh` passes with systemd 252: three reloads and a refused one, under a QEMU client that cannot reconnect.

These runs of `bench reload --scale 0.25` have one gateway with 90 disks and 15,000 IOPS, built with clang -O1, on 12 cores of a busy machine. Every read was correct.
In the last run of each front end, temporary log lines timed each unit's successful drain, and the time from its end until `Ready`.

| us | Drain: p50, p90, longest | Transfer: p50, p90, longest | From `Hello` to `Finish` |
| --- | --- | --- | --- |
| NBD | 64; 831; 2,036 | 214; 535; 3,437 | 104,000 |
| vhost-user | 4; 427; 3,189 | 635; 1,627; 4,086 | 141,000 |

All five runs had stolen time, and late writes without any reload, so they cannot show that the target is met. In each, the writes that overlap a reload
were late more often than the idle ones, by 1.4 to 41 times. The pauses above are too short to be the only cause, and the rest is not known.

| Run | Late per million: idle | With reloads | Late writes that overlap a reload |
| --- | --- | --- | --- |
| NBD, scale 0.25, stolen time | 5,674; 5,195; 1,950 | 2,840; 8,750; 648 | 180 of 4,150; 109 of 3,453; 9 of 3,299 |
| vhost-user, scale 0.25, stolen time | 975; 222 | 4,952; 772 | 61 of 5,536; 49 of 5,415 |

At full size on a 32-core Zen 3 VM, with the release build of `82eb598` and unpinned daemons, **the target of no late write at a handover is missed**. Each row is one run. The late writes waited in the gateway's queue stage.

| | Late per million: idle | With reloads | Late writes that overlap a reload | Longest, ms |
| --- | --- | --- | --- | --- |
| NBD, with 0.43 stolen cores | 19 | 475 | 320 of 48,600 | 25 |
| vhost-user | 0 | 117 | 105 of 79,300 | 30 |
