# Cloned daemons

## Problem

At b206e4c, a copy of a gateway's directory fenced the running gateway at once, and the manager refused
it 2 s later. The other daemons had the same fault. A cloned manager deposed the leader, whose name it
found in the leader key. A cloned node announced a restart to its groups: in the simulator that took a
group from term 2 to term 5, and without a manager the clone never stopped.

## Options

| Option | Verdict |
| --- | --- |
| Store a machine id with the state | An image has that too, and moving a disk to another host is legitimate |
| Wait for the manager | Misses the case without a manager, and a new leader admits whichever registers first |
| A lease at the nodes | Periodic messages from 2,000 daemons, and each restart after a power loss waits for it |
| Nodes relay a query to the running process | Chosen. An answer proves life in one round trip, and a dead process cannot give one |

A daemon keeps a connection to five nodes, chosen by rendezvous hashing, and sends each one message in 10 s.
The lowest node ids would have been simpler, and would have put 2,000 connections on each of them.

A gateway also waits for the manager, because its original may be cut off from the nodes. A node does not:
an original that reaches no peer takes part in no group, and the manager still refuses the clone.

## Managers

A restarted manager took its own leader key at once. It now waits half a leader timeout, in which a live
original renews twice. That costs a sole manager's restart one second.

A first design let a manager exit if its record was overwritten during its first seconds. The last write
of a dead predecessor can arrive that late. Now the older process writes the newer one's random id into
the record, and only that makes it exit.

Age was first counted in a process's own writes, so an original that was paused for longer than it had run
looked newer than its clone, and exited. Each process now takes the start count of the record that it first
reads, plus one. etcd's revision would also order them, but goes back in a restore.

On a loaded machine a clone once ran for 180 s without being refused. Both processes read and then wrote every 2 s.
If the clone's read falls between the original's read and write, its own write replaces the verdict before it
reads again, in every period. The simulator reproduces that with a constant etcd latency. The period is now random.

## A clone that has replaced its original

The first design treated this as a restart, and overlooked that the original can return. Tests on a real
cluster found two faults:

- **Lost writes.** A paused node resumed as a full voter after its clone had acknowledged writes, and formed
  a quorum with a lagging member. A node compared its mark with the manager's record only at its first
  registration. It now does so at each, and exits. Before it reaches a manager it can still vote.
- **No writer.** A new leader admitted the fenced original gateway, and refused the clone that served. A
  gateway now exits when a group shows its own grant with a higher restart count.

### Why the last case stays open

[Copied stores](bug-copied-store.md) closes it for a copied file at a new address.

Let A be the original, A' its clone, B a current voter and C a lagging one. A write is lost only if all of
these hold: A was unreachable when A' started, C has missed the write, A returns and reaches no manager, the
gateway has restarted since the write, and it or C has missed the address of A'. A gateway that has not
restarted names its watermark, which no candidate without the write can meet.
`ReplacedNodeAndALaggingVoterDoNotServeAGatewayThatHasSeenNewerWrites` fails without that rule.

| Side of the partition | It cannot be told from | In which the product must serve |
| --- | --- | --- |
| A', B and the manager | A has restarted, and C is dead | After a site power loss with a host missing |
| A, C and the gateway | B and the managers are dead | A gateway restarts without a manager |

So only a lease could stop A, and safety would then depend on clocks, and serving on a manager. A stricter
restart rule for a changed address does not help a cloned machine, which has its original's host name.

## The window after a connection reset

An original announced itself at most once a second, also after a reset of all its connections, and a clone
that started before then was admitted. With `--feature cloned_daemons` that failed 1 of 900 seeds (535).
`GatewayIsRefusedWhileTheOriginalReconnects` starts the clone at the instant of a reset.

| Change | Result |
| --- | --- |
| The clone waits longer for a manager | The seed still failed |
| Each link reconnects by itself, with a backoff from 5 ms to 1 s | The test still fails: the first `ABSENT` arrives before the new announcement |
| In addition, the clone repeats its query twice and accepts `ABSENT` after 60 ms | Chosen. The test and 1,500 seeds pass |

A daemon that has no relay yet also announces itself as soon as it learns of a node. That addresses the same
window after a cluster's start, and was not measured separately.

By the constants, the check at each restart of a gateway or node takes 60 ms longer. An idle daemon sends what
it did before. A dead relay gets eight retries in the first 1.3 s and then one a second, which no longer
repeats the announcement to the other four.

An original that needs more than about 40 ms to reconnect counts as unreachable, as after four resets with
less than a second between them. Only a manager can refuse its clone then.

## Details in release 0.3.0

The manual has a summary of these.

### Cloned daemons

A process that starts with the identity of a running daemon exits with an error before it acts on its
state. `status` names its host and pid in `duplicate_processes` for ten minutes.

| Daemon | Identity | Check at each start | Longest wait |
| --- | --- | --- | --- |
| Gateway | Its name | Five nodes relay a query to any running process with that identity, for at least 60 ms. The manager must also admit it, if one can be reached. | 1 s if all relays or a manager are silent; 5 s for a manager that does not decide |
| Node | Its store | The same query, and then the manager. | 1 s |
| Manager | Its name | It takes over a leader key with its own name only after a second without a renewal. Of two processes that write one manager record, the newer exits. | 1 s |

A gateway that has passed its check takes precedence at the manager over one that has not.
Only an answer of the original counts, so a crashed predecessor never prevents a start. If the
original is paused or unreachable, or has lost all its connections and restores none during the
query, the clone replaces it like a restart. The exception is a paused gateway on the clone's own machine that has
another socket path, and is still connected to the manager. The original reconnects after 5 ms, a delay that
doubles with each consecutive failure up to 1 s. After a replacement, a volume still has one
writer. The original gateway's clients get `EIO`, and it then exits. An original node exits when it
next reaches a manager; see Limits of recovery.

#### Copied stores

A store is a copy if its file has another inode number or birth time than the one that the cluster has admitted, or has moved between a
file and a block device. A renamed file and a moved disk are not copies.

A node that starts with a copy serves nothing and counts as down, at any address. `status` names it. The original can return meanwhile.
A node of 0.2.1 exits instead of waiting, so upgrade it before you move its store.

| Situation | Action |
| --- | --- |
| The original stopped for good before it was copied | Delete the original. Start the copy, and run `node confirm-move NAME`. |
| Every store was copied that way | Run `node confirm-move --all`. `cluster up` does that for a local cluster. |
| The original has run since, as with a backup | Erase the copy, and let the cluster rebuild the node. If you confirm it instead, only the check for old disks protects the writes that it lacks. |

A block-level image cannot be told from its original. These rules narrow what an original can do after an
image, or a falsely confirmed copy, has started at another address:

- A node refuses the connections of a peer whose address is not the one that it has stored.
- Two voters confirm a read together only if each has the address that the other advertises.
- The manager refuses an original that has voted, once a process at another address has replaced it.
