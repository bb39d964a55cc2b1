# Seeded bugs

## Problem

Passing seeds prove little unless the simulator would fail on a wrong product. The first evidence
was six edits by hand, which nobody could repeat.

## Decision

`tools/seeded_bugs.py` applies exact text edits to a copy of the sources. Switches in the product
would build faster, but would put the bugs into shipped code. A test checks that each search text
still matches.

## Results

"Seeds" is the lowest seed that fails with the bug and passes without it. Any change to the product
reshuffles the seeds, so read it as an order of magnitude. The first ten rows were measured at
75b8fa5 and the others at a607826.

| Bug | Seeds | Check |
| --- | --- | --- |
| `acknowledge_one_copy` | 1 | durability |
| `skip_flush` | 1 | durability |
| `skip_recovery_flush` | 39 | corruption |
| `acknowledge_before_durable` | 1 | durability |
| `read_ignores_watermark` | 2 | linearizability |
| `read_before_apply` | 1 | linearizability |
| `no_write_fence` | 445 | durability |
| `no_read_fence` | 111 | fencing |
| `read_without_confirmation` | 188 | fencing |
| `no_epoch_stamp` | 278 | snapshot |
| `reuse_slot_during_read` | 195 | corruption |
| `reuse_snapshot_slot` | 2 | atomicity |
| `vote_with_old_disk` | 87 | linearizability |
| `vote_for_worse_log` | 55 | health |
| `serve_block_from_gap` | 3 | linearizability |
| `forget_gap` | 1 | linearizability |
| `apply_duplicate_write` | 6 | progress |
| `skip_checksum` | 1 | linearizability |
| `delete_retired_copy_early` | 524 | redundancy |
| `stale_partial_block` | 1 | linearizability |
| `leak_deleted_slots` | 1 | leak |

The bugs of [inline data](inline-data.md) were measured just before e18c0de. Four others of the block
store name a unit test, and were not tried in the simulator.

| Bug | Seeds | Check |
| --- | --- | --- |
| `checkpoint_without_flush` | 3 | corruption |
| `skip_inline_replay` | 5 | corruption |
| `read_before_write_back` | 9 | corruption |
| `inline_replay_overwrites_entry` | 237 | corruption |

## Bugs that survived at first

| Bug | Seeds survived | Change to the simulator |
| --- | --- | --- |
| `no_write_fence`, `no_read_fence` | 400 | Cutting a gateway off from the managers now also moves its volumes, and sometimes makes its clients read-only |
| `read_without_confirmation` | 2,000 | The gateway is sometimes partitioned together with one node, which misses the fence |
| `skip_recovery_flush` | 2,000 | A fault kills all nodes and leaves the gateways running |
| `reuse_slot_during_read` | 4,000 | A check that an undamaged node reports no corrupt block, since a repair hides the bug. That was not enough without delayed reads and more 8 MiB devices |
| `delete_retired_copy_early` | 400 | A check of two copies of each committed index, every 5 ms |

## Not caught reliably

Freeing a slot before the journal record that releases it is durable failed the corruption check
once in 209 seeds, and after other changes survived 12,000. It probably
needs the allocator to reach that slot within one batch, a crash that keeps the data and drops the
record, and a read of the old version before its successor is applied again.

`RecoveryTest.ReplacedVersionSurvivesLossOfTheRecordThatReleasesIt` builds exactly that: a store
with no other free slot, and a record that is still in flight at the power loss. The table lists the
bug as `free_slot_before_record_is_durable`, with that test in place of the simulator.
