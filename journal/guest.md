# A real guest in CI

## Problem

The other tests check blocks. An operator cares whether ext4 and PostgreSQL survive, and whether QEMU
behaves as the design assumes. CI has no KVM, no NBD driver and no download except apt.

## Building the guest

| Option | Verdict |
| --- | --- |
| A cloud image, or debootstrap | Not tried. Both download, and take minutes. |
| Copy PostgreSQL's binaries and their libraries from the host, with BusyBox | Chosen. The image has 118 MiB, and takes 3 s to build. |

`initdb` and `pgbench --initialize` run on the host, so the emulated guest only runs the load. The
kernel is `linux-image-amd64`. The smaller cloud kernel also passed the fault test, but installing it
on a developer's machine could make it the default kernel there.

## Counting commits

pgbench prints its count only when it ends. A row of `pgbench_history` is visible only after its
commit record has been flushed, so the table's count is a lower bound on what must survive. The tests
read it just before they kill QEMU, or before and after a snapshot. Killing QEMU matters: a running
guest would answer from its page cache.

QEMU reports errors to the guest in these tests, although the recipe pauses the guest. Otherwise an
error would look like a stall.

## Results

All four tests passed at their first complete run, and found no defect in the product. They took
147 s in parallel on a 32-core VM that other builds shared.

Two deliberate faults show that they can fail:

| Fault | Result |
| --- | --- |
| The WAL volume is snapshotted 500 commits before the data volume, not with it | PostgreSQL does not start: no valid checkpoint record. |
| The volume is reverted to an earlier snapshot at the power loss | 271 commits, where at least 809 were expected. |

## libvirt

With a plain `<disk type='network'>`, the guest stopped answering after a gateway restart, and had
not recovered 60 s later. Behind `qemu-storage-daemon`, pgbench continued through a gateway kill and
through a restart of that daemon. That restart was luck, and the recipe is [withdrawn](bug-libvirt-recipe.md).
