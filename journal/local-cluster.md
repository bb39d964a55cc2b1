# The local cluster

## Problem

Tests and benchmarks start several clusters at once, kill their processes, and resume them later.
Nodes and gateways remember addresses, so a resumed cluster needs the ports that it had. None of the
options below was measured against another; they were compared by their failure cases.

## Addresses

| Option | Failure case |
| --- | --- |
| Port 0, then record the result | The port is ephemeral, so any outgoing connection can take it while the cluster is down. |
| A probed range on 127.0.0.1 | A stopped cluster's ports probe as free. 22,000 ports hold only 54 clusters of 400 nodes. |
| A machine-wide registry of ranges | Needs a shared file, a lock and garbage collection. |
| **A random 127.x.y.z and a random range below 32768** | Two clusters must draw the same one of 16 million hosts and overlapping ports. |

The last one has no shared state. The range is still probed once, for wildcard listeners.

## Process identity

A pid file holds the pid, the start time and the boot id, and signals go through a pidfd. A process
has exited when its pidfd is readable: the state in `/proc/PID/stat` describes only the main thread.
A process with a pending SIGKILL is waited for, so that `kill -9` followed at once by
`cluster start` starts it.

Processes start with `posix_spawn`. A double `fork` would copy the page tables of the benchmark,
which restarts nodes while it measures latency.

## Found by the end-to-end tests

The first binary that linked served I/O and passed every end-to-end test but one: `snapshot delete`
reported no names, because the manager's reply did not list them.
