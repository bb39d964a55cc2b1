# Host names and slow name servers

## Problem

Every deployment uses host names, and every test used addresses. Trials of 0.1.0 found two outages.

- Each connection resolved its host on a new thread, inside the caller's 1 s timeout. With lookups of
  1.2 s, or a silent first name server (5 s), no connection ever succeeded.
- With a name server that refused connections, 7 of 60 managers lost their listener at the start
  (`accept: Invalid argument`) and stayed the leader. gRPC 1.51's c-ares resolver can shut down a
  descriptor that it has closed (grpc/grpc#33871). It also queries the name server for a host that is in
  `/etc/hosts`.

## Options

| Option | Result |
| --- | --- |
| Longer connect timeouts | Not built. It slows the detection of dead hosts, and any value loses to a slower name server. |
| Resolve once, at the start | Not built. A replaced host often has a new address. |
| A cache that the connections share, refreshed in the background | Chosen. A lookup outlives its connection, so the next attempt succeeds. A failed lookup keeps the old addresses. |
| Pass addresses to gRPC from that cache | Not built. The channel would have to be replaced at each change, with an override of the TLS name. |
| gRPC's `getaddrinfo` resolver | Chosen. It is one environment variable. |

A first attempt waits for the lookup. An attempt that finds a lookup older than 500 ms fails at once with an
error that names DNS; otherwise only the caller's "no message within the timeout" would be logged.

A command has no second chance: its 5 s for finding the leader equal the resolver's default timeout. It
resolves the managers in parallel before that time starts.

## Checks

`test_name_resolution.py` gives each process a mount namespace with its own `resolv.conf`. Both tests fail
with 0.1.0. The race in gRPC is too rare for a test, so that one asserts its precondition: a manager with etcd
in `/etc/hosts` sends no query.

## Left

Only a gateway [stores its cache](bug-gateway-restart-without-names.md).
