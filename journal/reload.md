# Reloading a gateway

**Problem.** A gateway's restart stalls every disk of its hypervisor for about 300 ms: the identity check, the connections to the nodes, and
a fence round of three commits in each group. Clients then add their own reconnection delay, and plain export names become unclean.

## Protocol

The *successor* is a new process that connects to `reload.sock` in the data directory, where the running *predecessor* listens. A *unit* is the volumes of one
consistency group, with their snapshots and the clients' connections. Reloads need cluster version 4.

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
   predecessor is a duplicate. In every other case the new owner fences, with a new session, as after a restart.
3. **A consistency group has one clock.** It moves with all the group's volumes in one message. So P6 holds, also if one of them must fence.
4. **At most one process is not suspended.** Only that one writes the state file, talks to the manager, accepts clients or changes socket files. So both have the same
   assignments throughout, and no command can answer for a volume of the other process. For the manager, a reload is a reconnection of one session.
5. **A connection moves only between requests.** Every request that it has submitted has been answered. Its unparsed input moves with it. vhost-user may also move with
   requests in its inflight region, which the successor resubmits.
6. **Only `Finish` makes a plain name clean.** Until then the successor treats each export as inherited.

## Failures

Neither process closes the channel after the offer, so its end proves the peer's exit. Both send a keepalive every 100 ms, and kill a peer that has been silent
for 20 of their own intervals. That timeout only causes the exit, and nothing is acquired before the exit is seen.

| Event | Result |
| --- | --- |
| The successor fails before the first `Transfer` | The predecessor resumes. No client notices. |
| It fails later | The predecessor resumes, and fences the units that it has given up. Their clients reconnect. Only one `Transfer` is unacknowledged, so a binary that crashes on its first costs one unit. |
| The predecessor fails before the `Offer` | The successor exits. It is an ordinary crash. |
| It fails later | The successor resumes, and fences the units that it lacks. Their clients reconnect. systemd instead restarts the whole service. |
| The state file cannot be saved within 5 s | `Refusal`. |
| A unit does not drain in 2 ms | It serves again, and is retried in the next of 16 rounds. So a slow write does not make the following ones late. |
| It drains in none | All such units drain together: their readers for up to 5 s, and then, without their rate limits, all connections for up to 5 s. Then they move anyway: a volume with a pending request fences, and an NBD connection with an unanswered one is closed. |

An attachment drains only while it serves, is a standby or has ended, so an opening, a renewal or a promotion finishes first. A promotion needs neither the manager nor a save.
TCP connections drain and are closed, because their TLS state cannot move.

## Options

| Option | Verdict |
| --- | --- |
| The successor fences each volume | Not built. Three commits in every group, each as slow as the slowest group, would be within the pause. |
| `exec` in the same process | Not built. It keeps the pid, but all disks wait for the start-up and the TLS handshakes, and a bad binary has no predecessor to return to. |
| The successor talks to the manager at once | Not built. Each update and release request would have to reach the volume's owner. Suspension instead delays commands by the length of a reload. |
| The assignments travel in the `Offer` | Not built. The state file is already versioned, and its use keeps one start-up path. The cost is that a gateway with an unwritable file cannot reload. |
