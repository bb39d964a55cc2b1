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

**What remains.** The undecidable case, which is a known issue. Some tears still give `EIO` if a holder returns late: those of a store that has
restarted twice and also has a corrupt entry, and an entry that is torn on one member and intact behind another tear on the other. So do two tears
that a recovery of 0.2.0 has already found, if the upgrade comes before they are resolved.
