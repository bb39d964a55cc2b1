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
