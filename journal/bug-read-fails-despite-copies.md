# A read failed although each block had two intact copies

**Found by** an independent tester (a model) of the store.

**Symptom.** With each block of a range corrupt on another node, and slow devices, reads of 64 KiB got `EIO`.

**Cause.** A member refuses a whole range for one corrupt block. After 3 s of refusals by all three, the gateway took
the data for lost, however far the repairs were.

**Fix.** Once every member has refused a range, the gateway reads its blocks separately. Only a read of one block can
fail.

**Test.** `DamagedBlockTest.ReadSucceedsIfEachMemberHasAnotherCorruptBlock`.

**Cost.** None for intact data.
