# Streams with an RSA-wrapped key were unreadable

**Found by** an independent tester (a model) of keys.

**How it showed.** With an RSA transit key in Vault, `snapshot export` succeeded, and `verify` and `import` called every stream damaged.

**Cause.** The reader checked the wrapped key like a name, with a limit of 255 bytes. RSA gives 353 to 693. Manifests had a limit of
their own, 4,096.

**Fix.** Both formats use `kMaxWrappedKeyBytes`. The streams were intact, so those already exported now import.

**Test.** `StreamFormatTest.HeaderHoldsAKeyThatAnRsaKeyHasWrapped`.

**Cost.** None.
