# The CSI driver

## Problem

Kubernetes and KubeVirt provision disks only through CSI. The plugin is a pod, so it is restarted at every upgrade, and an
orchestrator repeats any call whose answer it has missed.

## Design

The plugin has no state. The controller finds everything in the catalog's names and labels, and the node service in the kernel.

| Question | Choice | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| How does a pod reach the gateway? | The plugin does the NBD handshake and passes the socket to the kernel over netlink. I/O does not pass through it. | `nbd-client` is under the GPL, and needs a process for each device to reconnect. `nbdfuse` with a loop device dies with the plugin. |
| How does a new plugin find its devices? | The kernel stores `VOLUME:TOKEN` as the device's backend identifier. | A state file can disagree with the kernel after a crash. |
| How are a volume and its snapshots deleted in either order? | A label hides the volume until its last snapshot goes. Its name passes to the next generation, `NAME.1`. | Independent snapshots would each need a full copy. |
| What is a second node? | The destination of `volume migrate`, only for a class with `vmMigration`. | Accepting every `ReadWriteMany` block volume would let two pods take it from each other. |
| What does a forced detach fence? | One volume. | `gateway fence` would end every other pod's volume on that node. |

The messages of `csi.proto` are declared by hand. A comparison of its descriptors with those of the specification's repository
(`ec99a84`) found equal names, numbers and encodings for every field, enumerator and method that the driver declares.

## Linux's driver

These points were checked in `drivers/block/nbd.c` of 6.12, and the tests run 6.1.

- A request that was in flight on a lost connection is resent only when its timer expires, so the timeout is 5 s. The same timer closes a
  connection that is merely slow. The gateway drops a closed connection's requests before it serves the next one, so a resend overtakes nothing.
- A volume limit therefore causes reconnections, but the volume makes progress. With up to 128 requests queued, 150 writes at 10 IOPS took 17.5 s instead of 15,
  and 32 MiB at 2 MiB/s took 18.3 s instead of 16, without an error. A discard of 8 GiB took 0.5 s.
- A resize needs no reconnection, but the gateway refused requests beyond the size of the handshake. It now checks the volume's present size.
- A disconnection names only an index, which the kernel reuses. The plugin keeps the device open while it compares the identifier and disconnects.

In a guest, two fio jobs with 64 verified writes in flight each went through 7 kills and 3 pauses of 7 s of the gateway: 14,336 writes, 14,188 verifying
reads and no error. 40 devices, more than the 16 that the module creates, all accepted a write after a kill.

## Defects that a review found

| Defect | Fix | Seen failing |
| --- | --- | --- |
| A migration that waited for a quorum outlived its killed plugin. Unpublishing the destination saw no destination and succeeded, and the migration then started. | Unpublishing a node that lacks the volume sends an abort. | Yes |
| Under `snapshot schedule --all`, no volume could ever be deleted. | The scheduled snapshots go with the volume, unless one is protected. | Yes |
| Staging and publishing succeeded for the device of an ended attachment. | Both ask the gateway for the export. | Yes |
| A read-only request formatted a blank volume. | It fails. | Yes |
| With two live controllers, overlapping clones of a volume collided on their snapshot, and one got a final error although the volume was created. | Such a conflict is `ABORTED`, and the loser deletes its snapshot. | Yes |
| `blkid` reports "no signature" after a read error, and some formats begin with zeros. | The plugin reads the first MiB itself. | No test |
| A disconnection dropped dirty pages while another process had the device open. | The plugin writes them first. | No test |

## Ids that repeated

An id was the name, `NAME.GENERATION`, which repeats once it is free. A repeated `DeleteVolume` or `DeleteSnapshot` therefore deleted a later object of that name.
Kubernetes never reuses a name, but Nomad's users can. The two tests `test_id_of_a_deleted_*` failed in this way.

| Option | Result |
| --- | --- |
| A unique name, with the catalog's revision | Rejected: two controllers, or a delayed creation, would create two volumes. |
| A tombstone for each name | Rejected: the catalog would grow without a limit. |
| The same name, and the catalog's id after it: `NAME.GENERATION~ID` | Chosen. Concurrent creations still collide on the name. |

Each controller call compares the id when it reads the object. Its change carries that read's revision or the id, so the manager refuses it for a successor.
The node service uses only the name, because the export's token already identifies the attachment. A snapshot's id fits 128 bytes because its name is truncated
if necessary, and the id selects it among its volume's snapshots. `ListSnapshots` now reads each source volume once for its id.

## 1,000 volumes

`pytest -s tests/e2e/test_csi_scale.py` with the release build: 6 nodes, 4 gateways, one manager, no TLS, 10 concurrent calls, on 12 cores of an AMD EPYC whose
other cores were busy. Each volume is then written and read through NBD. No kernel device is involved. The second row changes the test's volume size, and its stores to
1.5 GiB: with 256 MiB they have no metadata for 8,000 groups.

| Seconds, three runs | Create | Publish | Unpublish | Delete |
| --- | --- | --- | --- | --- |
| 1 MiB each | 3.0, 2.7, 2.7 | 2.3, 2.3, 2.3 | 1.8, 1.9, 1.9 | 1.1, 1.0, 1.1 |
| 16 GiB each | 3.2, 3.3, 3.3 | 2.5, 2.8, 2.9 | 2.0, 1.9, 1.9 | 1.2, 1.2, 1.0 |

## Error codes

The tests cause each code that the specification lists for the implemented calls, except those whose condition the driver lacks: topology, secrets, group snapshots,
offline expansion and a failing probe. No test fills a gateway's 48 MiB of export records, which is its only maximum of volumes.
Unpublishing or unstaging something unknown succeeds, because it is certainly not published.

## Open

- `CreateSnapshot` and a clone name their source volume in the request. If it is deleted and created again during the call, the call fails, but can leave a snapshot
  of the new volume. No test causes this race.
- A killed plugin's request to migrate can still be in the network when the unpublication arrives. The manager refuses it only after 4 s.
  No node receives that migration's token, so it adds no writer. A test starts such a migration with the CLI; it is [now refused](bug-migration-follows-unpublication.md).
- The gateway writes back the page cache of its own host, and is not marked with `PR_SET_IO_FLUSHER`. Memory exhaustion on a node was not tested.
- The sidecars, csi-sanity and KubeVirt are not packaged, and have not been run.
