# Narrowing the simulator's waivers

Three checks had exceptions that were wider than the faults which justify them.

| Check | Before | Now |
| --- | --- | --- |
| Lost blocks | After any damage to a disk, a block number that was ever corrupt could fail in every volume. The run then skipped the replica checks, and accepted any other cause in `status`. | A block may fail only in its lineage and those that inherit from it, and only if its own second copy was corrupted or wiped. The replicas must agree on all versions, the lost ones included. `status` may have no other cause. |
| Liveness without a host | Two overlapping corrupt writes waived it for the whole cluster, in 11% of the seeds with `tail_rot`. | Only the consistency group of the waiting replica group is exempt. |
| A refused `--finish` | An abort followed, which hid the refusal. | It needs an earlier abort, and the volume must then be at its source with no migration. |

Exempting only the replica group failed 10 of 800 seeds, and only its volume 4. A gateway that has restarted fences every
group of a consistency group before it serves any. Members store different substitutes for a lost block, so its checksum
is not compared.

`RequestDelayer` still drops a request that it holds for a manager of version 1. Without that, 1 of 200 seeds with `upgrade`
and `delayed_requests` ends with a snapshot that a stale request has created. Release 0.1.0 runs any request whenever it
arrives, and cannot be changed. That is a known issue, with its own test.

## False alarms

| Seed | Report | Cause | Change |
| --- | --- | --- | --- |
| 31000393 | A complete copy was dropped beside two others. | Its replacement was created, completed and powered off within 10 ms, between two updates of `CopyTracker`. | A voter that the tracker has never seen counts as complete when its node restarts, as it already did after a crash. |
| 31001631 | Two replicas differ. | One block of a doubtful write was lost. One member retained the previous versions of both of its blocks, as it must. No read can return those. | The checker omitted that of the lost block only, and only if intact. It now omits those of the whole write. |
| 31013137 | The same. | The store retains by index, so it also kept a replaced block of the previous write that lay outside the doubtful one. | The checker omits each version with a previous index that has been replaced, and that no snapshot holds. |

With `racks` and `shared_hosts`, one host has two rack labels. `status` reports that, so that cause may accompany an expected loss.
