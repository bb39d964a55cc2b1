# A disk that had not started hid a migrated guest's stale memory

**Found by** a reader (a model) of the [earlier fix](bug-vhost-user-admission.md), whose argument that no fix exists was questioned.

**How it showed.** The source's gateway dies between the stops of two disks, so only the second ring has the flag. If that disk does not
start at the destination, it takes no lock, and the first disk serves.

**Cause.** The destination knew only the devices that had begun a start.

**Fix.** QEMU creates every device before it loads the guest, and the gateway saves the owner before it answers that `GET_CONFIG`. So the
attachments that one process owns are the guest's disks, also after a restart. A first start of rings that have completed requests waits until each of
those disks has started, or is known to be unused:

| The other disk | Rule |
| --- | --- |
| Has no open connection | Wait. Its start may have failed. |
| Has had a handshake | It is unused if a later barrier returns, because QEMU starts a used device directly after the handshake. |
| Has no handshake, and had been connected for 1 s at this disk's start | The same. Without a channel for the barrier, 5 s replace it. |
| Has no handshake, and connected later | Wait. A pause and resume repeats both starts. |

| Other option | Verdict |
| --- | --- |
| Wait for the volumes that `volume migrate` has named | They can belong to several guests, or to NBD clients, which would stall this one. |
| Mark each ring that is not the last to stop | It misses a source of release 0.3.0, and an outdated mark stalls a healthy guest. The second fix below adds it. |

**Test.** `UnstartedDiskTest`.

**Cost and limits.** A disk that cannot start now stalls the migrated guest's other disks until it is detached. A guest with an unused disk waits
5 s if the destination's gateway has restarted before it resumes.

## A disk that the destination's gateway does not know

Three paths remained: the unstarted disk is on another gateway, or is detached, or QEMU hangs for 5 s between two starts on a connection without a channel.

**No rule within one destination gateway can fix it.** Take a guest with disk A on that gateway, and a guest that also has the unstarted disk B on another.
A's ring has no flag in either, and A's messages are the same, since vhost-user lists no other devices. QEMU passes the memory files only at a start, so B's gateway
has locked nothing in them. The first guest must be served, and the second must not. No timeout separates them, because B's gateway can stay down for any time.

So a fix needs another source of B's existence, which outlives B's gateway.

| Source | Result |
| --- | --- |
| At `GET_CONFIG`, each gateway locks a byte of QEMU's `/proc/PID/stat` | Tried as a prototype of the locking alone. A second process saw the lock. It saw none through its own mount of `/proc`, as in a container, and none after the holder's death. That death is a main reason why B does not start. |
| A file for each QEMU in a directory of the host | Not built. Gateways have no common directory, and can differ in user and in PID namespace. It needs a setting, and so fixes no default. |
| The manager relays each attachment's owner | Not built. It misses the detached disk and the hanging QEMU. The reply to `GET_CONFIG` would wait for a manager, and so would every migrated guest's first request, also with one gateway. |
| Refuse a guest whose disks are on two gateways | Not built. It needs the same knowledge, and misses the other two paths. |
| The source marks A's ring | Chosen, beside the first fix. That one still covers an older source. |

**Fix.** QEMU reads the shared dirty log for the last time when the last device stops. So that device's ring decides for the whole guest.

1. At `SET_LOG_BASE`, a device locks one byte of the dirty log's file. These locks mirror QEMU's reference count. They outlive a gateway, and end with the log, so an
   aborted migration leaves none. Locks in the memory files would have outlived a disk that was removed while its gateway was down.
2. At its stop, the device releases its lock, and writes `kNotLast` to its ring's flags if another lock exists, and else `kLast`. The atomic reply now zeroes only the
   byte of the recovery flag. A ring loses its stop order when it is served again, and keeps an earlier QEMU's order through another migration until then.
3. At the destination, a `kNotLast` ring takes a permanent lock in the memory files, as a flagged one does. No device is admitted until a last device has taken its own.

A ring with a history and no stop order also counts as the last device. Otherwise a healthy guest would stall if its last disk had resumed at the source, and the gateway had died
before the other did. The stop order needs cluster version 5, since a destination of release 0.3.0 takes no lock for the last device.

**Test.** `StopOrderTest` has a case for each path, and those three failed without the fix. So did `test_migrated_guest_waits_for_its_last_disk_on_another_gateway`,
with a real QEMU and four gateways.

**Cost.** An intact guest now also waits if its last disk cannot start at the destination, and a detach of that disk or a reset of the guest no longer ends the wait.
It cannot be told from a stale one.

**Still open.** Disk A has had no gateway since before the migration, and disk B loses its own during it. Nothing has written to A's ring since the logging began, so
it equals the ring of a guest without B, which must be served. Only a record in every running ring of a guest with several disks could differ. The sole free field
is the flags, and a driver that compares that whole field would omit its kicks for good. B's gateway cannot write to A's ring either, which the guest may have
freed. `UnstartedDiskTest.GuestWaitsForADiskOnAnotherGateway` has such a ring, and is an expected failure.

### An attempt to refuse that ring

A ring with a history and no stop order was made to wait for a last device, instead of counting as one. That passed the expected failure. But three tests of intact guests then waited for good:
`DiskThatTheGuestDoesNotUseDelaysNoOther`, `DetachOfTheMissingDiskEndsTheWait` and `LastDiskThatHasResumedAtTheSourceEndsTheWait`. By the same rule, no guest could leave a host whose gateway is dead, and none
could migrate while paused. So it was not kept. Two designs would spare those guests, and were not built:

| Design | What it leaves or costs |
| --- | --- |
| Each running ring holds the number of its guest's started disks in its flags, which a driver with event indexes ignores. The destination waits for that many. | It misses a disk that is added after A's gateway has died, and drivers without event indexes. A disk that is removed meanwhile stalls an intact guest. Each gateway must poll the guest's locks. |
| B completes no request during a migration while a started disk of its guest has not joined the dirty log. Its death then loses no page. | It is complete. But QEMU enables the disks' logging in turn, so B must drain its requests before it answers in every migration. The lock of a released disk would stall B through each later migration. |

## A released disk leaves its lock (open)

**Found by** an independent tester (a model) of the stop order, which caused it. Disk A's gateway dies during a migration, and the guest unbinds A before QEMU reconnects.
QEMU sends no stop for A, and a disk on another gateway keeps the log. So A's lock remains, every other ring gets `kNotLast`, and the intact guest waits for good.

The lock is right until QEMU's main loop has handled the disconnection, and outdated afterwards. The other gateway gets the same messages in both cases.

| Option | Result |
| --- | --- |
| End the lock with its gateway, by reopening the log through `/proc/self/fd` | Built and reverted. It served the tester's guest. But with QEMU 7.2, A's gateway was then killed while QEMU awaited another disk's stop. That disk got `kLast`, and the guest read wrong data at the destination in 2 of 2 runs. With the permanent lock, it waited. |
| A's restarted gateway removes the lock | It never gets the log or the memory files, which QEMU passes only at a start. |
| The destination ignores a disk that is unused | The waiting ring does not name that disk, and A's gateway there has no memory file to lock. |
| The other gateway removes a dead holder's lock once QEMU has answered two barriers | Not built. It needs a second lock that shows a living holder across reloads, a poll during each migration, and a generation against A's reconnection. It also relies on the order of QEMU's bottom halves, and leaves the time before the barriers. An error in any part serves stale memory. |

A pause and resume at the source, or a new migration, replaces the log. Each served the guest with a real QEMU.

**Test.** `StopOrderTest.IntactGuestIgnoresADiskThatItReleasedWhileDisconnected` is an expected failure. The first option passed it and every earlier `StopOrderTest`,
so `StaleGuestWaitsForADiskThatDisconnectedBeforeTheFirstStop` was added, which that option fails.

## The stop order of an aborted migration

**Found by** an independent reader (a model). A fenced disk's ring is not served after an aborted migration, so it kept its order through the next one. An outdated `kNotLast`
stalled a guest whose last disk had been removed, and an outdated `kLast` could admit a stale one.

**Fix.** A stop replaces the order if the inflight region shows that the ring has been served in this QEMU. That service has erased any earlier QEMU's order, which alone must be kept.

**Test.** `FencedDiskBecomesTheLastInAnotherMigration` and `FencedDiskCeasesToBeTheLastInAnotherMigration` failed without the fix.

**Still open.** A disk without a gateway from the abort until the end of the next migration keeps its order, since nothing can write to its ring. That ring equals a stale guest's.
`IntactGuestIgnoresTheStopOrderOfAnAbortedMigration` is an expected failure. A disk that was fenced before its first service in this QEMU keeps its order too.

## A reused process id (open)

An independent tester (a model) read that before Linux 6.9 an owner is only a process id. A migrated guest's QEMU with an ended owner's id waits for that owner's attachment. The owner's file would need
the process's start time, and an outdated one would hide a real disk. This was not attempted. `GuestIgnoresTheDiskOfAnEarlierProcessWithItsId` is an expected failure.
