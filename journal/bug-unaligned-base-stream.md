# An encrypted volume refused an increment whose base ended inside a block

**Found by** an independent tester (a model) of the clients. It was a regression of the fix that omits the holes of wide trims.

**How it showed.** A volume of 1 MiB + 512 bytes was snapshotted, grown, and trimmed in that last block. The import of the increment failed with "needs whole blocks".

**Cause.** A zero record was clipped to the base's data, which ends at the base's size.

**Fix.** Its end is rounded up to the block, within the changed range.

**Test.** `test_encrypted_volume_imports_a_trim_of_the_partial_last_block_of_its_base`.

**Cost.** None.
