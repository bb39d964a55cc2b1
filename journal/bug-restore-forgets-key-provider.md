# A catalog restore forgot that the cluster encrypts

**Found by** an independent tester (a model) of the catalog restore.

**How it showed.** The backup preceded the first encrypted volume. After the restore, a manager without a key provider created
plaintext volumes, and `key rotate` succeeded without adding a key.

**Cause.** Both take an empty `reference_key` to mean that no key has been used, and the merge did not recover it.

**Fix.** The merge takes a missing reference from the newest encrypted volume.

**Test.** `CatalogMergeTest.RecoveredEncryptedVolumeRestoresTheNeedForEncryption`.

**Cost and limits.** As after any restore, a rotation since then must be repeated. If every encrypted volume has been deleted, nothing shows that there was a provider.
