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

## Not covered

The random simulator has no clones; scripted scenarios and `test_attachments.py` have. A clone that
replaces an unreachable original is a restart with an old disk. If both gateways then reach the manager,
the one that registers first stays, and its export may be the fenced one. `health` reports that.
