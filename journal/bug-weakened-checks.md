# Checks that had become weaker than the promises

**Found by** an independent reviewer (a model) of the tests' history. Each check had been widened to let one change or one seed pass.

## Simulator

| Weakness | Cause | Now | Shown to fail by |
| --- | --- | --- | --- |
| No seed combined an upgrade with a lost host, a site power loss, tail rot or free-space trims. | The reasons held at cluster version 1, and the previous release has had version 2 since 0.3.0. | They combine. | Seed 2206 of `upgrade` and `host_loss`: [a stalled manager](bug-same-host-substitute.md) |
| Two waivers and `no_waivers` were dead code. | One needed an excluded combination, and the other version 1. | Deleted. | Seed 1085 of `upgrade` and `tail_rot` |
| No default seed was encrypted. | | 15% of those without an upgrade are. | |
| Any later trim excused an acknowledged write without a durable copy. | Zeros have no label to find on a disk. | No node may have received the write's data, and the trim must have been acknowledged, or its zeros sent to a node. | `trim_drops_earlier_partial_write`, and two tests in `checkers_test.cc` |
| Any `kNoSpace` of a clone was accepted. | | Only if three clones of all data stored so far could exceed 85% of three hosts. | `clone_space_overestimated` |
| Any vacancy excused a dropped copy or a lost vote. | The decision checker trusted the manager's own mark of an eviction. | Only once a store has reached 70% of its write limit. | `eviction_with_free_space` with `partial_failures` |
| In an upgrade, a move could rely on an 8 s old proof of its target. | Probably a limit of version 1. | 1.5 s in every seed. | `unverified_move` with `upgrade` and `partial_failures`, which the old limit finds too |

With the three new seeded bugs, 8 of 50, 6 of 50 and 4 of 25 seeds fail. With the old checks, 2, 0 and 0 did, and those two only by a later read.

The replica checker's exception for doubtful writes was reviewed and stays. It omits only a version that has a successor and is in no snapshot, so no
read can return it. Two new tests hold it to that.

A trim cannot simply be required to be acknowledged: one of its pieces can commit and overtake a write while another piece waits. The zeros that stand in for
it are matched by offset and not by volume, because a node does not know the simulator's lineages.

The driver had two faults. With 64 KiB stripes, its probe of each group lay beyond the end of a small volume, and became a write of the last sector. And it took
`kAlreadyExists` for one of two volumes as the creation of both (seed 98001348 of `tail_rot` and `stalling_disks`).

Without the waiver, 7 of 400 seeds of `upgrade` and `tail_rot` fail, or about 2 in 10,000 default seeds. All seven pass with it, so they meet the
known issue of `UnfinalizedOverlappingDoubtTest`.

## Fault suite

| Weakness | Now |
| --- | --- |
| The checker took 16 blocks as the stripe unit: 8 KiB with `sectors`, and 64 KiB for 4 MiB stripes. | The history has each volume's block and stripe size. `sectors` and `large` use both stripe sizes, and `sectors` writes up to 64 KiB. |
| Contended writes started at a stripe unit, and never crossed one. | They start from two blocks before it. |
| With 64 KiB stripes, the probes of a quorum loss reached only four of eight groups. | They reach all. |
| Nothing showed that a power loss met inline records. | The run fails unless the journals have some. |
| No recorded history used network threads. | Their test records one. |
| CI ran neither `large` nor `lone`. | `large` runs with process faults, and `lone` with power losses. |
| No recorded history had a CSI call. | `test_csi_history.py` moves the volumes with calls that expire or lose their controller, during other faults. |

`test_checker.py` tears a write on each side of both limits. The product passed all of these unchanged.

**Cost.** About 100 s of one worker in the system stage, on a saturated machine. The simulator's 500 seeds take 2% longer.

## Others

- Four tests of `UndetectedResendTest` wrote again before their check, so they could not show that the old write lands last. They now also check before that write, as an expected failure.
- CI checked only that the seeded bugs apply. It now also requires the simulator to find one.
- Backups and standbys had no random test. They now have [one](random-backups.md).
