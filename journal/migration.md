# Migration, and renewing an attachment

## Problem

In a live migration the destination QEMU reads while the source still writes. Then the destination
writes, with no other signal. An abort must fence the destination without failing one request of the
running guest. Resize and regrouping turned out to need the same thing.

## Reads at the destination

The destination has no watermark, because it has not seen the source's commits. It commits a barrier
in each group that a read touches, and reads at that position. Reads that arrive meanwhile share the
next barrier. A read index from the primary's memory would save the durable write, but needs a second
leadership check in the protocol, for a path that a guest uses for a few milliseconds.

These reads satisfy P2, but are not linearizable together with the source's: the destination can see
a committed write that the source has not yet seen. The simulator checks them separately.

## Abort

The destination holds the grant `g + 1` in advance, so only a fence above it can end the migration.

| Option | Verdict |
| --- | --- |
| The manager fences with `g + 2`, and gives the source a new session | The guest gets `EIO` |
| The destination asks the manager at its first write | The handover then depends on the manager and etcd |
| The source fences with `g + 2` itself, and keeps its clients | Chosen, and called a renewal |

A renewal waits for the pieces in flight, because a fence restarts the sequence numbers. It first
saves the new grant, or a crash would leave a state file whose grant the groups refuse.

The abort can race with the destination's first write. A source that had been idle would then renew
without noticing, and its guest would continue on a disk that another had changed, with stale blocks
in the gateway's cache. So a renewal is conditional: the request names the attachment that it
continues, and a group that has had another refuses. The field already existed for mutations.

## Consistency groups

All volumes of a group are promoted together, and none serves a write before every fence has
returned its epoch. Promoting each at its own first write would leave two writers with two snapshot
clocks, and P6 would not hold between them.

A volume that joins takes the group's clock, and all members take the highest epoch. Snapshots wait
until the gateway has renewed the attachment, since only then is the merged clock in its state file.

Leaving is the harder direction. While the gateway still has one clock, the leaver's next epoch would
be stamped on the others' writes. They would cut that epoch early, and their next snapshot would name
the old cut and miss acknowledged writes. So the volume gets its own clock first, and keeps the shared
counter until the renewal has ended. For the same reason a barrier's reply no longer raises the
clock: a fenced gateway can still commit barriers.

## Resize

A resize creates the new groups, commits the volume's grant in them as their first entry, and then
raises the size and renews the attachment. The renewal is not needed to fence the new groups. It
makes the old assignment unusable: a gateway that restarted from it would not ask the new groups for
their epochs.

The stripes of a 64 TiB volume do not fit one transaction. They are written before the target size,
and the loader ignores groups beyond it.

## Results

On a shared machine, a renewal's slowest write was 1.2 to 1.7 ms with 8 groups, and 3 to 5 ms with
512 or 1,024. The destination's first write took 2.2 and 4.1 ms.

With five rounds a second of join, migrate, abort, leave and resize, the other disks' write p99 was 3.5
and 4.2 ms in two runs, against 1.8 and 2.4 ms in the idle phase before and 1.1 ms in one after. That
last ratio is above P5's 3. The load generator's own lag rose to about 1 ms in both, and the phase
starts 25 processes a second on the generator's cores, so the cause may be the measurement. One run on an
otherwise idle VM with 32 cores, at `cffe821`, bears that out. Write p99 was 0.85 ms idle, 0.93 ms
beside that loop, 0.81 ms beside clones and 0.91 ms beside reverts.

The simulator catches `standby_reads_without_barrier` by seed 26, and `resize_reuses_old_grant` and
`resize_grows_snapshots` by seed 8. Two bugs survived 1,500 seeds, and have a deterministic test each:

- `renewal_ignores_other_writer` needs a promotion that the manager has not heard of, and a source
  that sends nothing until the abort.
- `join_keeps_separate_clocks` is probably hidden by the manager, which sends each pending epoch to
  the gateway for all volumes at once. The clocks then differ only while the gateway is cut off from it.

## A repeated `gateway fence`

Writing the simulator's model of `gateway fence` showed a false success. The first request detaches the
volumes, and then waits for the groups. If it timed out, or the manager failed over, the repeated request
found no volume on the gateway and succeeded at once, while that gateway could still write. The next
attachment still waited for the fence, so no data was at risk. A volume now records the gateways that its
pending fence excludes. 3,600 random seeds with 822 fences did not reach this, so it has a deterministic
test.

One of those seeds stalled in the workload itself. It held back all volume requests for the fence, among
them the deletion that a revert on a full store was waiting for. A fence that has not been sent is now
dropped when the load ends.
