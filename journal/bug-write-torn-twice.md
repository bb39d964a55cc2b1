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
first restart without an unreadable entry. Now a store has it only if no later journal record shows that such an entry was durable, or if
an earlier recovery has already found that entry. A voter's hedged position usually is such a record.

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

**Cost.** None. The exception applies to a whole store, since one bit of the journal's generation records it.
