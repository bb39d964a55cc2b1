# Two different substitutes for one write lost its saved blocks

Found by a code review of the fix for [the spare's sole copy](bug-spare-sole-copy.md).

**Symptom.** Only the spare had stored a write, and its copy was corrupt. After a power loss with partial links, voters A and B each stored
a substitute. A's doubt named A and B. B's named B and C. Later A and C each lagged, and installed B's state. The saved block then gave `EIO` for ever.

**Cause.** A member's record of a doubt is also its durable answer: it denies the write only if that record names it. C had first stored A's doubt, which does not.
An install replaced the record, so C marked B's doubt as one with a lost copy, and A lost the doubt that could have been undone.

**Fix.** A member that has a record of a doubtful write keeps it when it installs a state. An append already did that.

- It is safe, because each doubt is a sufficient condition on its own, and the member is in the state that it would have without the install.
- One of the doubts is undone. A voter that substitutes the spare's entry names itself, so only a third voter can fail to deny the write, and only if its own
  doubt does not name it. That doubt is then undone, and the other voters repair their versions from it.

| Option that was not built | Why not |
| --- | --- |
| Each voter adds itself to the doubt that it stores | Installs spread the name, and the loss of that voter then prevents the undo. |
| A receiver removes the sender's name | A record of 0.2.0 is no denial, so that could undo an acknowledged write. |

**Tests.** `DifferentDoubtsTest` fails without it. `tails.pml` had missed it, because its doubts named every voter whose floor covers the spare's entry. It now goes by
the hedged positions, as the code does, asserts that some voter can undo a sole copy, and has a counterexample without the rule.

**Cost.** None. Until the undo, a voter with the other doubt can count the version as lost, while its peers report it as pending.
