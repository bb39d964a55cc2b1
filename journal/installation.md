# Installation

## Problem

Mutual TLS makes a first installation hard: every daemon needs a certificate with the right role,
name and address, and etcd needs about twenty settings of its own. The options below were compared by
their failure cases, not measured.

## Getting credentials to hosts

| Option | Verdict |
| --- | --- |
| A join token, which the manager exchanges for a certificate | The authority's key must be online, and there is a listener for peers without a certificate. |
| The tool connects to the hosts over SSH | It duplicates whatever the operator already uses to copy files and start services. |
| **The tool writes each host's `/etc/steadydisk` on the workstation** | Chosen. Installing, renewing and revoking all end in the same `rsync`, and the key stays off the cluster. |

The cost is that each host's private key is also on the workstation, beside the authority that could
issue another.

Paths in those directories are relative, so the end-to-end test runs three control hosts straight
from them, on three loopback addresses. It found that etcd checks a peer's *source* address against
its certificate: the members connected from 127.0.0.1 and refused each other. A host with several
addresses would fail in the same way. The generated settings turn that check off. etcd's authority
signs only members and managers, and both have full access already.

## Formatting

A node with a `data_directory` creates and formats its own file, which suits a local cluster. For a
block device that is one typing error away from destroying something, because "the superblock area is
zero" says little about the rest. So a node never formats its `device`, and `format` is a separate
command.

libblkid would name what is on a device, but only what it knows. `format` refuses any nonzero byte in
the first or last 8 MiB instead. Checked on a loop device: with ext4 on it, while mounted, and while a
node used it.

## The package

CPack builds it from the same rules as `cmake --install`, so the two cannot differ. The manual page
and the completion are generated from the command tree at install time.

It starts and restarts nothing. debhelper's default, a restart on upgrade, would let one fleet-wide
upgrade stop every copy of a group at once. It only suggests `etcd-server`, whose own package starts
a service, and the generated members use other ports than that service.

The units pass `systemd-analyze verify`, and the test passes the gateway its socket as systemd does.
They have not been run under a real systemd.
