# A standby with another key than its source reported only a denial

**Found by** an independent tester (a model) of encryption.

**How it showed.** With TLS, every update of a demoted volume failed with "worker may not send unwrap_key".

**Cause.** Converting the blocks needs both plaintext keys, which a worker must not get.

**Fix.** The error names the cause and the remedy. The standby still cannot follow such a source.

**Test.** `test_demoted_volume_with_another_key_names_the_remedy`.

**Cost.** None.
