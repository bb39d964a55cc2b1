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
`GuestWaitsForADiskOnAnotherGateway` is an expected failure. Two gateways share only the guest's memory files, which QEMU passes only at a start.
