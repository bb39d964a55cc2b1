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
[Real systemd](#real-systemd) came later.

## The manual, followed on separate machines

Nine VMs of 2 to 4 cores, at least 2 ms of round trip apart: three control hosts, five storage hosts with an
8 GiB loop device or file each, and a compute host. All links used TLS. The VMs did not run systemd,
so a script ran each installed unit's `ExecStart` as its user, with its directories, a read-only
`/usr` and `/etc`, no capabilities and the held socket. udev was real. `cp` and `chown` stood in for
`rsync`, and no guest was booted.

For nine minutes, two `qemu-io` clients with `reconnect-delay` and the history recorder sent about
1,400 verified IOPS, with rolling snapshots, through these steps:

| Step | Result |
| --- | --- |
| A disk starts to fail writes | `status` showed the device's error, and 1.2 GiB was rebuilt in about 16 s. |
| Replace that disk, and add a node | Both had their share within a minute. |
| Restart every process, one host at a time | The gateway's restart delayed one request of each client by about 140 ms. |
| Renew every certificate | Nothing restarted. |
| Drain and remove a node | 20 s for 0.9 GiB. |
| Restore all of etcd from a two-minute-old snapshot | Merged 5 s after the managers started, with a newer volume and its snapshot. |
| Replace the leading manager's machine | Its etcd member rejoined. |

None of `qemu-io`'s 128,753 requests failed. The recorder does not resend: it had 680,569 successful
requests, one disconnect for each of its 12 connections at the gateway's restart, and no violation.
A second installation, with the fixes below, repeated the restore and the rolling restart with the
same outcome.

| What went wrong | Fix |
| --- | --- |
| The backup command could not work: `etcdctl` was not installed, and then waited for ever on the default port without a certificate. Its test used a plain one-member etcd. | The package has `steadydisk-etcdctl`, which the installation test runs. |
| The restore step named none of the options without which `etcdctl` makes a one-member cluster in the wrong directory. | The exact commands are in the manual. |
| Late-write lines name a `cause_node_id` that no command showed. | `status` and `node list` have an ID column. |
| A rolling restart had no steps for control hosts or gateways, and those for nodes mixed commands of two machines. | A table in the installation guide. |
| The example had three storage hosts, which cannot rebuild. With three racks, a host alone in its rack held twice as much as the others. | Four hosts, and a note on racks. |
| A removed node exits, and its unit restarts it every second. A restore lists it again. | Both are documented. |
| The manual omitted `rsync`, the exporter's port and the owner of Prometheus's credential. | Added. |
| `format` printed the daemons' event loop warning. | Only daemons log it. |
| Managers on an empty etcd would have made every node and gateway exit. | [They keep serving](catalog-restore.md). With etcd erased under load, no NBD request failed. |

Two findings are open:

- **With one control host dead, `status` says `ok` and no alert fires.** The manual gives a health
  check to run instead.
- **A little latency-sensitive load starves large requests.** One 32 MiB write ran at 61 to 65 MiB/s
  on the idle cluster, and at 4.4 MiB/s beside 100 IOPS on another volume of the gateway; a read fell
  from 110 to 13 MiB/s. The likely cause is the [contended limit](fairness.md) of one 32 KiB piece
  for each primary and round trip, which loopback hides. The limit
  [now follows the round trip](fairness.md#a-limit-that-follows-the-round-trip).

## Real systemd

`tools/systemd/run.sh` boots Debian 12 in QEMU with software emulation, installs the package with apt and
follows the manual: udev rules for three block devices, TLS, all five services and the socket. It verifies
I/O as an unprivileged user, keeps one `qemu-io` client through a restart, a kill and a stop of the
gateway, restarts the other daemons in turn, and reboots. Nothing in the units tripped: io_uring works
under their hardening, and the socket's inode never changed. It took 5 minutes on a busy machine and needs
root and a Debian mirror, so it is a tool and not a test.

## CPU weight

P5 had been missed when other processes competed for the cores. The experiment was `bench storm --scale
0.15` on 18 cores of a shared machine, beside 18 busy loops. The load generator had nice -20 throughout.
For nodes and gateways, nice -20 stood in for the slice: it is a weight of 87 to 1. All runs were cut off
after the storm phase, and a second run with priority was lost to the same time limit.

| Nodes and gateways | Idle write p50, ms | Idle write p99, ms | Storm write p99, ms |
| --- | --- | --- | --- |
| Equal weight, two runs | 4.6, 4.6 | 18.9, 25.6 | 20.0, 24.6 |
| Weight 87, one run | 1.2 | 7.6 | 10.6 |

| Option | Verdict |
| --- | --- |
| `Nice` or `CPUWeight` in the service | They rank a service only within `system.slice`, and the guests are in `machine.slice`. |
| A real-time policy | Not tried. A loop that polls could starve the kernel threads that complete its I/O. |
| A top-level slice with `CPUWeight=10000` | Chosen. It costs nothing while cores are free. |

The weight does not restore the p99 of free cores, so the sizing page still asks for a core for each daemon.

## Restarts under load

Nothing had measured P5 during a rolling restart, so `bench restart` follows the manual's procedure under
the storm's load. At scale 0.25 on 18 cores of a shared machine, all 12 nodes restarted in 39 s. Write p99
was 2.81 ms against 2.09 ms idle, a ratio of 1.34, and the longest write took 20 ms.

## Both ways of installing

At `c347acb`, a clone from a local git URL was built with `scripts/build`. Its `cmake --install` copy and
its package, installed in a minimal Debian root, each ran `bench storm --scale 0.05` from outside the
checkout. Each verified 1.5 GiB without an error. The machine was overloaded, so the latencies mean nothing.
