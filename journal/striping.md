# Stripe units of 64 KiB

**Problem.** With units of 4 MiB, one primary committed every piece of a large write, and all writes of a hot range.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Which group has a unit? | Consecutive units rotate over the 8 groups, and the first group advances with every 4 MiB. | Plain round-robin puts every multiple of 512 KiB in one group, such as the headers of 1 MiB extents. |
| Trims and queries | A group holds its units in volume order, so any range is contiguous in each group. A trim sends one message for each group and 32 MiB, as before. | One for each unit sends 64 times as many, and never trims a whole extent. |
| Large change replies | The gateway splits one reply at most 2,048 times, and answers a prefix. | One interval of a group can be 131,072 ranges of the volume. |
| Volumes below 32 MiB | They default to 4 MiB units, also after a resize. | A 1 MiB firmware disk would use 8 groups instead of 1. |
| Where a group stores the size | In each member's label, which a catalog restore already reads. | In the replicated state, the first fence would define it unchecked. |

`VolumeLayout` is the record in labels, fences and streams, so another property that a group must check belongs in it.

## Measurements

One build (clang -O1), 6 nodes with TLS on tmpfs, 12 cores of a busy machine, and fio for 2 s. Three alternating runs, without network threads.

| | 4 MiB | 64 KiB |
| --- | --- | --- |
| 256 KiB writes at depth 1, p50, us | 1,056; 1,155; 1,019 | 774; 667; 692 |
| Their p99 | 2,007; 3,031; 2,023 | 2,408; 1,630; 1,253 |
| 8 KiB writes within 4 MiB at depth 64, IOPS | 36,600; 48,700; 46,900 | 57,700; 51,000; 57,600 |
| 8 KiB writes at depth 1, p50, us | 216; 232; 171 | 234; 216; 156 |
| 8 KiB, half writes, depth 192, IOPS | 68,300; 78,000; 87,300 | 60,400; 71,800; 89,100 |
| 1 MiB reads at depth 8, a second | 1,220; 1,197; 1,549 | 1,182; 1,165; 1,538 |

Only the initial fill was verified in these runs. Two of three peaks were lower with 64 KiB, by less than the spread between runs.

## Costs

These are calculated. `StripeTest` counts the messages of aligned writes and trims.

- **Small requests.** An 8 KiB request that is aligned to its size has the same messages, so a fleet of such disks has the same count. One that
  is aligned to 4 KiB crosses a unit once in 16 instead of once in 1,024, which adds 6% of messages. It is then not atomic.
- **Medium trims.** One of 512 KiB to 4 MiB takes 8 messages instead of 1 or 2, and leaves 8 partial tombstones. Only an aligned 32 MiB
  consists of whole extents.
- **Space.** Blocks, groups and quotas are unchanged, and the groups' sizes differ by at most 64 KiB instead of 4 MiB. An isolated 4 MiB of data
  occupies 8 sparse extents: 17 KiB of a node's memory instead of 12 KiB. Dense data costs the same.
- **Groups.** A volume that ends less than 28 MiB after a multiple of 64 GiB has up to 7 more.
