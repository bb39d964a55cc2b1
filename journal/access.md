# Authorization: policies, tickets and the audit log

## Problem

A hypervisor runs other people's code, so it is the most likely machine to be taken over. With TLS
alone, its gateway's certificate would reach every volume on every node, and would register as any
other gateway. Two invariants restrict the answer: the manager is never on the I/O path, and a
gateway or node must be able to restart with every manager down.

The rejected options below were rejected by reasoning. Only the chosen design was built.

## How a node knows a gateway's volumes

| Option | Verdict |
| --- | --- |
| The node asks the manager | Puts the manager on the I/O path. |
| The manager pushes an access list to each member | The node must store it. Every attach then races with three pushes for each group, and a node that cannot hear the manager refuses a new gateway. |
| The list is an entry in the group's log | Consistent, but attaching a snapshot becomes a commit in every group, and needs a quorum where a read needs one copy. |
| A ticket signed with the manager's private key | `openssl speed` gives 78 us to verify. A nightly snapshot renews about 750 tickets on each node, on its event loop. |
| **A ticket with an HMAC, carried by the gateway** | Chosen. Nodes store nothing, and the ticket is saved with the assignment that it proves. |

A node can forge tickets, since it has the key. That costs nothing, because it can already fetch any
group as a peer.

Tickets normally need an expiry, which would make I/O depend on the manager and on clocks. These have
none, because the two things that they grant end in other ways:

- The live volume is covered up to a *grant*. A detach commits a fence with a higher grant in every
  group, and members already refuse lower ones. The ticket only has to stop a gateway from naming a
  higher grant than it was given.
- Snapshots are covered by epoch. They never change, so a gateway that keeps an old ticket learns
  nothing that it could not have copied while it was attached.

A ticket is sent once for each connection and group, ahead of the first request, without waiting for
a reply. Each request then costs one hash lookup at each end.

A denied request gets "unavailable", and its connection stays open. The likely cause is a wrong
`ticket.key`, and a guest survives a stall but not an I/O error. The end-to-end test gives the manager
a wrong key, sees the write stall, restores the key and sees it complete.

## One place, and denial by default

Each listener has one policy function in `src/access`, called before dispatch. Requests were being
added in parallel with this work, so a new one has to be safe without anyone thinking of it: an
unknown admin request needs the admin role and is audited, and an unknown data message is closed to
gateways.

The opposite failure is a feature that works without TLS and is denied with it. So the simulator's
daemons have identities and its manager signs tickets. A missing rule is then a stall in every seed
that uses the feature, without any cryptography in the simulated network.

## Audit

| Option | Verdict |
| --- | --- |
| Lines in the daemon's log | That queue drops its oldest lines under load. |
| Records in etcd, in the change's transaction | Exact, but it grows without bound in a 2 GiB store, and a failed request has no transaction. |
| **A file, synced before the request runs** | Chosen. One sync for each batch of requests, on a thread of its own. |

It fails closed: with a full log disk, no change runs. That can block a forced detach in an
emergency. The alternative lets whoever fills the disk act unrecorded. Starting a manager with
`--audit-log ''` logs to standard error instead.

## NBD over TCP

On a Unix socket, the server sees the old connection's close before the new one's first request. Over
TCP it may never see it, and a delayed write could land after its resend. Closing older connections
when a new one opens the export would fix that, but `nbdinfo` would then disconnect a running guest.
Closing them at the new connection's first *write* is enough, since only a newer write can be
overtaken. Only older connections are closed, or a delayed write could evict its own resend.

## A hole found in review

A gateway that only reads a snapshot, such as a clone's origin, may send a barrier, because after a
restart of all members only a new primary can tell what is committed. The policy checked the group
and the operation, but a barrier also names terms, and members adopt them. One request with the
highest term left the group unable to elect a primary ever again; the unit test showed it.

A fixed limit in the policy does not help: the group would be taken to that limit instead. So a member
refuses a term more than 2^24 above its own, and using up the terms takes 2^40 durable writes. Such a
gateway can still cause needless takeovers until its certificate is revoked.
