# Tears that 0.2.0 had already recovered gave EIO after the upgrade

Found by a code review of the fix for [a write that 0.2.0 has torn twice](bug-write-torn-twice.md).

**Symptom.** A power loss under 0.2.0 tore an unacknowledged write on two members. Each started 0.2.0 again, and was upgraded before its group had a quorum.
The saved blocks then gave `EIO`. Release 0.2.0 would have served them. The real binaries showed it for 16 blocks.

**Cause.** An entry counted as possibly torn only while the journal had its record, without a later one that confirms it. The checkpoint of 0.2.0's recovery releases that record.

**Fix.** In a store that 0.2.0 or 0.1.0 opened last, an unreadable entry may also be torn if

- the member's damaged position covers it, so an earlier recovery has found it or a predecessor unreadable, or
- it is a spare's, and in the checkpoint log. A spare of 0.2.0 forgets its damaged position. With the first rule alone, 43 of 1,000 random runs with a spare still failed.

A voter's checkpointed entry that no recovery has found still counts as durable.

**Tests.** `RandomOutageTest` failed in 290 of 400 runs before, and now in none of 4,000. `TornWriteTest` has the limit of the rule, and `OlderReleaseTearTest` shows that
an intact copy still wins. The rule for a possibly torn entry is unchanged, so the model is too.

**Cost.** The [undecidable case](bug-write-torn-twice.md#no-fix-exists-for-two-corruptions) is wider: it covers a member's whole unapplied tail instead of its journal's last records.
A possibly torn entry also lowers the floor that its member reports, and gives no partial copy. An independent reading (by a model) found no loss with one fault, and these with two.
The writes are acknowledged and unapplied on their holders A and B, which restart under 0.2.0 without a quorum, and are then upgraded.

| Faults | Before | Now |
| --- | --- | --- |
| The first write is corrupt on both, and its successors are intact. | `EIO` for the first | All are dropped. |
| The first write is corrupt on B, and the second on A. | Both survive. | The second is dropped. |
| One write is corrupt in different blocks on A and B. | It survives. | It is dropped. |
| A's copy is corrupt, and B's disk is detectably rolled back. | `EIO` | It is dropped. |
| A voter's copy and the late spare's checkpointed one are corrupt. This needs no restart under 0.2.0. | `EIO` | It is undone. |

A dropped write gives older data. The same holds for writes of this release, after a rollback to 0.2.0 and a second upgrade. Release 0.2.0 drops them too, since it takes an entry that
no member can read for a tear. These cases take two device faults, and the `EIO` that the fix removes took none.

Older generations' records can remain in the journal ring, and would prove some of these entries durable. Reading them was not built: a busy node overwrites them within seconds.
