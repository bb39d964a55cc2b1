# A write that 0.2.0 had torn on two members gave EIO after the upgrade

Found by a code review of the fix for [unreadable copies](bug-unreadable-copies.md), which caused it.

**Symptom.** A power loss under 0.2.0 tore a hedged write, without proof, on a voter and on the spare. The hosts started this release,
and the saved blocks gave `EIO`. A random test then showed the same for two voters, if one of them returned late.

**Cause.** Two unreadable copies count as a write that may have been acknowledged. Only the vote floors made an exception for the tears
of older releases. The denials that undo a doubtful write did not.

**Fix.** An entry that an older release may have torn is no second copy. Its voter or spare denies the write, and such a voter does not
count the spare's unreadable entry against the undo. A readable copy still wins, and a rolled-back store or damaged journal still denies nothing.

That exception can return older data if both copies were in fact durable and then corrupted, as 0.2.0 itself does. So it is now as
narrow as the evidence permits. Before, it covered every unreadable entry of an older release. It even covered entries of this release, until the
first restart without an unreadable entry. Now an entry has it only if it is unreadable, and no later journal record shows that it was durable.
A voter's hedged position usually is such a record. The recovery erases that evidence, so the exception survives another restart only if it
applied to every unreadable entry of the store.

The first version decided for a whole store. An independent reading (by a model) found three executions in which that gave older data: a
torn entry of another group, a torn successor of a durable entry, and an intact successor of a torn one. `OlderReleaseTearTest` has them.

What is left cannot be decided. The last record of a journal of 0.2.0 with mismatching data is, byte for byte, both a tear and a
later corruption. A tear takes only the power loss, and a wrong undo takes two corruptions as well.

**Tests.** These fail without it:

| Test | Before |
| --- | --- |
| `UnreadableSpareEntryTest`, torn on a voter and the spare | `EIO` |
| `RandomOutageTest`, torn twice | `EIO` in 47 of 80 runs. Now in none of 5,000. |
| `UnreadableCopiesTest`, a write of an older release that later records confirm | Older data |
| `UnreadableCopiesTest`, an earlier tear and a later write | Older data |

`UnreadableSpareEntryTest` used to corrupt an entry that its journal proved durable. It now also removes that proof, as a tear does.
`tails.pml` has a counterexample without the denial.

**Cost.** None.

Later fixes cover [an intact entry behind a tear](bug-intact-entry-behind-tear.md) and [tears that 0.2.0 has already recovered](bug-recovered-tear.md).

## No fix exists for two corruptions

Take two executions in which voters A and B receive write `w` under 0.2.0, which submits a record and its data together. Let `x` be any block other than `w`'s data.

| | Execution 1 | Execution 2 |
| --- | --- | --- |
| Before | The free slots that `w` gets hold `x`, from a release that the checkpoint log no longer has. | The same |
| Then | Both records become durable, and neither slot. `w` is not acknowledged. | Records and slots become durable. `w` is acknowledged, and no disk records that. |
| Then | All hosts lose power. | The same |
| Then | Nothing | Both devices change those slots to `x`. |
| Then | The hosts start this release, and the guest reads the block. | The same |

Every disk has the same bytes in both, so any later release behaves alike in both. Execution 1 has no device fault, so the saved block must be served, and only the previous data
exists. In execution 2 that is older data. `EIO` in both would lose saved data to a plain power loss, in order to report a loss that takes two faults. The order in which the hosts return changes nothing,
and neither does a restart under 0.2.0 in between. If only A runs 0.2.0, B's slot is corrupted in both executions, so execution 1 has one fault, which the saved block must survive too.

`OlderReleaseTearTest` has execution 2 as an expected failure.

## A tear beside a device fault

Two cases give `EIO` on the saved blocks of an unacknowledged write, if one holder returns late. Each is an expected failure in `TearBesideCorruptionTest`.

| Case | The other execution, with the same bytes on every disk |
| --- | --- |
| One copy is torn, and the late holder's is provably corrupt. | The write was acknowledged, and both copies were corrupted. |
| Both copies are torn. The late holder's store has another entry that is provably corrupt, and restarts twice. | Both entries of that store were provably durable, and were corrupted, as was the other copy. The first recovery has erased the difference. |

Any rule that serves the previous data in the first column returns older data in the second, where the answer is now `EIO`. A device in each case is known to corrupt data, so
the `EIO` stays. Storing each entry's verdict needs a new format version, and the second case would then be as undecidable as the two executions above.
