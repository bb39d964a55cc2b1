# Whom a node pings, and how 400 nodes start on one machine

## Problem

Every node pinged every other, and with TLS the first ping also opened the bulk connection. That is
319,200 connections at 400 nodes. On 12 cores, 200 empty nodes never became usable.

## Design

`PeerMonitor` pings the peers that the manager assigns for probes (five on average), those with a
request in the last 10 s, and those that have stopped answering since a request. A connection that has
carried only pings closes with its assignment. The first request opens the bulk connection. Connections
that have carried a request stay open, with only TCP's keepalive, so that no later write waits for a handshake.

The mesh remains in two cases. With at most 16 peers it is as cheap as one tick, and finds a broken link of an
idle group. At cluster version 2 the leader may run 0.2.1, which reads an omitted node as reachable.

That reading was also wrong for this release: a voter that does not ping a dead node would vouch for it.
A node that the manager does not hear now counts only if it relays its heartbeats or answers an assigned observer.
Listing every unpinged peer as silent needs no such rule, but adds 700 bytes to each of ten heartbeats a second.

**The cost:** in a cluster above 17 nodes, a broken link between two nodes that exchange no request is
unknown to `status` and `node ok-to-stop` until a request uses it. The first request between two nodes waits
for a handshake. A blocked port is still found by the five observers, and a move still verifies its own links.

## Removing the mesh was not enough

All runs are `cluster up --tls --capacity 16MiB` on tmpfs, with an `-O1` build and a cap of 12 cores. Other
builds and tests saturated the machine, and profiles showed only 5 to 8 cores for the cluster. So the
rows rank nothing precisely. Each adds to the one above, at 400 nodes, and is one run unless stated.

| Change | Result |
| --- | --- |
| No mesh. At most 32 outgoing handshakes. A server skips the handshake of a client that has left. | Failed after 88 s. In a second run, 230 nodes had joined after 36 s. |
| A server answers the newest client first. A starved node pauses its fast probes. | 357 had joined after 22 s, and 363 after 45 s. The manager lost its leadership twice. |
| One new ping connection a second, without the pause | 164 had joined after 46 s, on 5 cores. The manager lost its leadership five times. |
| `cluster up` runs more than 32 nodes with `nice -n 19` | Usable after 104 s, with 41,400 connections opened |
| A node whose timers are 3 ms late on average probes about once a second, and times no probe out | Three runs: usable after 19 s and 71 s, with 11,300 and 18,200 opened. **The third was not ready when it was stopped at 100 s.** |

Usable means that `volume create` has returned. A write and a read through NBD followed. The started cluster
holds 6,500 connections and takes 3.2 to 3.9 cores when idle, which leaves little for handshakes when it gets only 5.
It has not been run on an otherwise idle machine.

The first guess, that the mesh was the only cause, missed three feedback loops:

- A manager link gives up after 1 s. With a FIFO queue, the manager worked on the clients nearest to that timeout.
- Noisy delays make estimates inconclusive, which raises a node's probes from 5 to as many as 250 a second. Each probe's
  timeout also cost a handshake. The slower probing was meant to be in the third row, but a bug disabled it until its unit test ran.
- The manager got the CPU share of one node. Each new leader assigned all probes to the few nodes that had registered.

A lower priority for the TLS workers was not tried, because it would also slow handshakes on real hosts.
The limit of 32 handshakes was not measured by itself. An idle node never reaches it.

## Against 0.2.1

64 nodes, three alternating runs each. 0.2.1 is a release build.

| | 0.2.1 | Now |
| --- | --- | --- |
| `cluster up` returns, s | 6.2, 8.1, 17.4 | 9.5, 8.9, 10.9 |
| Usable, s | 22.7, 26.8, 33.6 | 10.7, 10.0, 12.4 |
| CPU time until 5 s later, s | 153, 163, 186 | 37, 36, 35 |
| Connections opened | 19,355, 21,459, 24,912 | 1,939, 1,918, 2,040 |
| Connections held | 7,304, 7,679, 7,789 | 1,115, 1,120, 1,138 |
| Idle cores, from 5 to 10 s later | 2.0, 2.8, 2.5 | 1.5, 1.6, 1.6 |
