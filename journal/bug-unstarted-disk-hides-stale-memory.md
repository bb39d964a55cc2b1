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
| Mark each ring that is not the last to stop | It misses a source of release 0.3.0, and an outdated mark stalls a healthy guest. |

**Test.** `UnstartedDiskTest`. No test uses a real QEMU with two disks for it.

**Cost and limits.** A disk that cannot start now stalls the migrated guest's other disks until it is detached. A guest with an unused disk waits
5 s if the destination's gateway has restarted before it resumes. A disk on another gateway is still unknown until it starts, and
`GuestWaitsForADiskOnAnotherGateway` is an expected failure.

## A disk on another gateway (open)

**No rule within one destination gateway can fix it.** Take a guest with disk A on that gateway, and a guest that also has the unstarted disk B on another.
A's ring has no flag in either, and A's messages are the same, since vhost-user lists no other devices. QEMU passes the memory files only at a start, so B's gateway
has locked nothing in them. The first guest must be served, and the second must not. No timeout separates them, because B's gateway can stay down for any time.

So a fix needs another source of B's existence, which outlives B's gateway.

| Source | Result |
| --- | --- |
| At `GET_CONFIG`, each gateway locks a byte of QEMU's `/proc/PID/stat` | Tried as a prototype of the locking alone. A second process saw the lock. It saw none through its own mount of `/proc`, as in a container, and none after the holder's death. That death is a main reason why B does not start. |
| A file for each QEMU in a directory of the host | Not built. Gateways have no common directory, and can differ in user and in PID namespace. It needs a setting, and so fixes no default. |
| The manager relays each attachment's owner | Not built. It is the remaining candidate. The reply to `GET_CONFIG` would wait for a manager, and so would every migrated guest's first request, also with one gateway. |
| The source marks A's ring | Rejected above. |
