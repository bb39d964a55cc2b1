# A block without an intact copy

## The problem

A source refused a whole fetch step if one version in it was corrupt. With an intact copy elsewhere
that cost one retry. Without one, the target retried the same cursor forever, and every later block
stayed on the one device that had just shown itself to be failing. Clone copies and reverts stopped
in the same way, and `status` named no cause. A review found it by reading. The random simulator
could not: it always leaves one copy intact, and heals every partition.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Skip the version | The target would return the older version, or zeros. |
| Keep the version's index as a gap | A gap names no block. The member would refuse every block that was last written before that index, which is most of the volume, and forever once the source died. |
| A third kind of version in the store, beside data and tombstones | Saves a slot for each lost block, but touches the index, its two checkpoint encodings, the scan and the change query. |
| Store a placeholder: the version's index and checksum, with data that fails it | Chosen. The store already treats it correctly as a corrupt version: reads fail, snapshots retain it, an overwrite frees it, and a repair replaces it. |

## What a placeholder alone gets wrong

The first design declared the member complete and stopped there. It loses data that the old stall
had protected. Suppose that A holds the intact copy and is merely cut off:

- The manager sees three complete voters, and deletes the retired A.
- Three corrupt copies make the gateway return `EIO`, although cutting off a node may only cost time.
- A clone or a revert makes the loss permanent.

So a version is first *pending* and only later *lost*, and all three wait for the second state. The
price is that a dead host makes the read wait until an operator declares its disk lost, for which
`node remove --force` was added. A timeout would have been automatic, but would make safety depend
on a clock.

## Details that matter

- The list of blocks is durable, and is written before the placeholder. In the other order, a crash
  between the two followed by a fill from an intact source leaves an unlisted placeholder, because a
  fill does not rewrite a version that it holds.
- A group's log keeps listing retired members after the manager has deleted them. Waiting for every
  listed member would never end, so the member names the silent ones and the manager answers.
- A retired member may hold the version in its unapplied tail. The probe that precedes each pass
  carries the term history, from which it applies the entry.
- A revert cannot log a placeholder, because recovery drops a tail entry whose data fails its
  checksum as torn. It logs valid zeros with a flag, and applying the entry inverts the checksum.
- The first guard of `node remove --force` counted the catalog's voters. A scenario test removed one
  of two crashed voters that the catalog had already replaced, in a generation that could never
  commit without them. The guard now counts voters that have applied the catalog's generation.

## Tests

`LostBlockTest` has the scenarios, and `LostBlockFaultTest` runs a clone and a revert under six seeded
schedules of power losses and partitions, half of them with the intact copy lost.

One run of 200 schedules found a clone that resumed 68 s after the last fault. Refusals had raised
its fetch timeout to 24 s, and it then waited that long for origin members that had been deleted.
Only timeouts now raise it, and each one requests the origin's members again.

The random simulator reaches the pending state, in which its checkers still forbid `EIO`, but not the
lost one. Its existing faults stored 9 placeholders in 2,000 seeds. The fault `sole_source_rot` raised
that to 104, and a fill that skips the corrupt version then failed 4 of 500 seeds.
