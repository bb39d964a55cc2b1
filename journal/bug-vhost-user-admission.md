# Which vhost-user guests are served

A reader found three ways to lose data, and their analysis two more. `vhost-user.md` explains the flag with which a destination recognizes stale memory.
QEMU's behavior is from the source of 7.2.

## One ring is refused, and another served

All devices of a guest share one dirty log, and QEMU reads it for the last time when the last device stops. If the gateway dies between two stops,
the first ring has no flag although the guest's memory is stale. The destination served that ring, and so fenced the source.

| Option | Result |
| --- | --- |
| Clear all flags at the last stop | Unsound. A stopped ring may be the guest's again. |
| Mark the last stop in its ring, and let the other rings wait for that mark | Unsound. The mark is outdated if the source resumes, and its gateway dies between two starts. |
| A refusal halts the sessions of the same process | Too late for a request that is already in an earlier ring, and misses other gateways and restarts. |
| Decide for the whole guest before the first request | Chosen |

1. At `SET_MEM_TABLE`, whose reply QEMU awaits, a device locks one byte of the guest's memory files.
2. At its first `SET_VRING_ENABLE` it checks all of its rings. A flag makes it take a permanent lock. It then releases its own.
3. At a first start, it sends a configuration change that needs a reply. QEMU replies from its main loop, and so after `vm_start` has started every device.
4. It serves once no lock exists.

These are locks of the open file description, which QEMU holds. So they outlive a gateway and a device reset, and end with that QEMU.
QEMU 7.2.0 also serves a device's channel while it awaits a reply for that device, but awaits none after `SET_VRING_ENABLE`. A front end without the channel skips step 3.

### What this fix does not cover

A disk that has no back end when the destination resumes takes no lock. Take a guest whose disk A had lost its gateway before the migration, with an exact prefix, and whose
disk B loses its own in the migration. A's ring and messages equal those of a guest without B, which must be served. The protocol does not list a guest's devices,
and QEMU bounds no reconnection. It needs a failure on both hypervisors during one migration. [A later fix](bug-unstarted-disk-hides-stale-memory.md) finds the devices from their owner.

### Two more cases

- Even with one queue, a kill between clearing the flag and answering `GET_VRING_BASE` made QEMU drop the log of an unflagged ring. The opposite order would refuse
  healthy migrations, and write to a ring that the guest owns. Both are now one `io_uring_enter`. The test stops a process at every system call.
- A halted device set no flag, although it can be the last to stop. It now does.

## Two QEMUs on one attachment

QEMU starts a device at each reconnection, also while its guest is paused. So after a gateway restart, the source of a completed migration executed its ring again.

| Option | Result |
| --- | --- |
| Refuse a second process while the first is connected | After a restart, either can be first. |
| A ring with a history but a new inflight region supersedes older regions | Misses a device that was reset while the gateway was down. |
| The owner stays until its process exits | A process that has closed its disk would block every other. |
| The last process that has created a device is the owner, and is saved before the reply | Chosen |

Only a new device asks for `GET_CONFIG` unprompted, and a destination is always newer than its source. While the owner is connected, another process is refused, and so exits.
libvirt refuses a migration within one host anyway.

## A close is no end

QEMU closes and reconnects when a start fails, possibly before any message. So a close is clean only once a pidfd shows that the process has exited. The lease ends
at once, so a detach needs no `--force`, and only the plain name's mark waits.

A hot-unplug is clean too. There QEMU closes the back-end channel while the connection is open, and after a failed start in the opposite order. A failed handshake also closes the channel
first, so the device must have started on that connection. An epoll instance keeps the order for a gateway that sees both closes at once.
