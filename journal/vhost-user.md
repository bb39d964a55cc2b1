# vhost-user-blk

## Problem

libvirt 9.0 cannot make an NBD disk reconnect, and `qemu-storage-daemon` in between loses requests (`bug-libvirt-recipe.md`).
The only packaged back-end library needs DPDK, and QEMU's is under the GPL, so the gateway implements the specification itself.

## Restarts

QEMU keeps the inflight region, whose layout is ours. It has the attachment's token, and for each queue a used index and a sequence for each head.

1. A head gets its sequence before its request starts.
2. A batch is published by storing its used entries and then the ring's index. Its sequences are then cleared, and the index recorded.

A successor clears the heads between the recorded index and the ring's, and resubmits the others in sequence order. The next available
index is the used index plus their count. The specification's linked list of the last batch is unnecessary, because the used ring holds
the same heads, and a guest that overwrites them only harms itself. Each start sends an interrupt, since one may have been lost.

## Migration without a back end

QEMU does not migrate the inflight region, and completes a migration while its back end is down. The destination then resumes at the used
index, which is right only if the published completions are a prefix of the submitted requests. The first design therefore ordered completions
from `volume migrate` on, and had that command wait for the source's confirmation.

That is not enough. At a disconnection, QEMU marks the device as stopped before it reads the dirty log for the last time, and so skips that read
(`vhost_user_async_close` and `vhost_sync_dirty_bitmap`, in 7.2 and in the development branch). Every page that the back end has written since the last pass is stale on the
destination, although its request has completed. With ordering alone, a guest whose gateway restarted during its migration found stale read buffers on the destination.

| Case | Rule |
| --- | --- |
| The gateway returns before the switchover | A connection whose first queue starts with logging on marks all guest memory dirty. The migration repeats one pass. |
| It does not | No back end can repair the guest's memory, so the destination refuses the ring. |

The destination learns that from bit 15 of the used ring's flags. Drivers ignore it, it migrates with the guest, and QEMU itself marks the used ring dirty whenever it stops a queue.

- **Invariant:** the bit is set while logging is on, or while a published completion has overtaken an unpublished request. It is set before the store that makes that true, and cleared after the one that ends it.
- A stop on a live connection ends the logging, since QEMU then has the whole log.
- A queue that finds the bit, and has no inflight log of that ring, completes nothing.

So a destination either resumes an exact prefix with complete memory, or does not touch the volume. That also covers `virsh save`, and a gateway that died before the migration began.
Safety thus needs no confirmation, and `volume migrate` keeps working while its source is down. Completions are still ordered during a migration, so that the guest of a source that is
fenced, or that dies before the logging starts, survives.

The bit departs from virtio 1.2, which allows only 0 and 1 in that field. A driver that compares the whole field would omit kicks while it is set. The queue looks at its ring after each step, but during logging
such a driver could stall.

## Former clients

A closed connection makes QEMU reconnect, and a device reset discards the token. So a connection is bound to one attachment, and a former client's stays open without service.
A new QEMU differs from a reconnecting one only in its first `GET_CONFIG`. Refusing that message makes it exit at once, instead of hanging in the guest's firmware.

## Reconnection without a handshake

If the connection ends while the device is stopped, as in a paused, booting or incoming guest, QEMU before 9.1 removes its socket's event handler for good.
The socket still reconnects, but QEMU repeats no handshake, and notices no later disconnection. So the back end requires no handshake, and closes no connection that it could keep.

| Option | Result with QEMU 7.2, after a restart under a paused guest |
| --- | --- |
| Offer `CONFIGURE_MEM_SLOTS` | The disk never works again. QEMU sends only changes of its memory table, and so sends none. |
| Withhold it | The guest continues. It is limited to 8 memory regions, and libblkio refuses the back end. |
| Offer it only after `SET_OWNER` | Chosen. libblkio sends that message before it asks for the features, and QEMU afterwards. |

A second restart still stalls such a guest until it is paused and resumed. A connection that is silent for 5 s therefore raises an alarm with that remedy.
Only a connection that outlives the gateway's process would remove the case.

A paused guest whose device has started at a reconnection is not stopped again, so its migration carries the logging flag and is refused. Setting the flag only before
a ring's first logged write would avoid that, but is unsound: an idle disk can be the last to stop, and so decide whether QEMU reads the shared log.

A restart also makes the plain name unclean. The inflight token resolves QEMU's own connection, but nothing durable shows that no NBD client has used that name.

## Untrusted memory

| Hazard | Options | Choice |
| --- | --- | --- |
| A truncated file or an exhausted huge page pool raises `SIGBUS` | Requiring seals excludes hugetlbfs files, and does not cover the pool. `sigsetjmp` adds an error path to each access. | The handler replaces the mapping with zeros, and sets a flag. The queue checks it before it submits or publishes. |
| A page fault waits for a disk | | Files outside tmpfs and hugetlbfs are refused. Swapped guest memory can still stall the loop. |
| The last unmapping frees a whole guest | | A worker thread unmaps in steps of 8 MiB. |
| A request of 32 MiB | | Copies proceed in steps of 128 KiB, and 512 KiB in each iteration. |
| A request with hundreds of untouched pages | Prefaulting would allocate the whole guest. | A copy takes 8 ranges, each range costs at least a page, and a phase ends after 250 us. Not timed. |
| 256 full queues | | A device has 1,024 requests in flight, like an NBD connection. Not timed. |
| Resets that outrun the unmapping | Reusing a mapping fails if the guest changes its regions. | A memory table waits while its connection has 256 GiB or 128 mappings to unmap. |
| A blocking eventfd | | Kicks are polled and never read. Interrupts go through io_uring. |

A malformed queue halts its device and keeps the connection, since QEMU would present the same queue each second.

## Threads, reload and polling

A `BlockQueue` gets an immutable `QueueSettings` that holds every file descriptor, and all its other state can be recovered from shared memory. So it can
start on any thread or in a successor process. A kick only schedules a step, which a polling loop could do as well. None of the three is built.

## Beside NBD

Three alternating runs of the `dev` build on 12 cores, with every read verified. The machine's other cores were busy. The release build and the full storm are not yet measured.

| Workload | NBD | vhost-user |
| --- | --- | --- |
| One disk, 8 KiB, half writes, depth 1: IOPS | 6,647, 5,471, 6,620 | 5,859, 6,434, 7,711 |
| The same at depth 64 | 85,022, 87,502, 79,339 | 105,601, 87,227, 92,467 |
| `storm --scale 0.1`: idle write p99, ms | 4.0, 3.9, 3.5 | 4.0, 3.3, 5.6 |
| Its storm write p99, ms | 3.7, 5.6, 3.8 | 4.4, 3.6, 4.6 |

The ranges overlap in every row. The third storm over vhost-user ran some minutes after the others, because a time limit had ended its first attempt.

## Wrong guesses

- `downtime-limit=0` was expected to hold a migration, and instead ends it after the first pass. The tests relay the stream.
- The migration test first passed without marking all memory dirty. The guest's kernel had dirtied each buffer by zeroing it at its first use. The verifier now touches them beforehand.

## Independent reading

A reader (a model) found that QEMU also closes its connection when a start fails, and then reconnects. A guest provokes that with a ring outside its memory, so it could make
its own end clean, and later write to another attachment. `bug-vhost-user-admission.md` has the rules for that, and for its other finds.

Clearing the migration flags only at the last stop of a dirty log is no fix for several disks: a disk that stops alone, as at a reset,
returns its rings to the guest, so they must not be written later.
