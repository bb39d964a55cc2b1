# Reads of a lost block hung after a voter's death

**Found by** an independent tester (a model) of the core.

**How it showed.** A block that was corrupt on all three voters gave `EIO`. After one of them died and was rebuilt, its reads hung, and a drain never ended.

**Cause.** The replacement stored a placeholder, and waited for the dead member's answer, which the survivors already had. A pending repair keeps retired members,
and a group with one does not move.

**Fix.** A repair adopts `FetchReply::are_all_lost`, which clones already trusted. The verdict says that every member that existed has answered, and later members
were filled from those. It undoes no write, and is not adopted for a doubtful one.

**Test.** `LostBlockTest.ReplacementOfADeadVoterAdoptsTheLoss`.

**Cost and limits.** None. The verdict is in memory. If all voters restart before the dead member is deleted, they wait for it, as `status` says.
Version 5 [stores it](bug-lost-verdict-forgotten.md).
