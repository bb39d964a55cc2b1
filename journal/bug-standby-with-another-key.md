# A standby with another key than its source reported only a denial

**Found by** an independent tester (a model) of encryption.

**How it showed.** With TLS, every update of a demoted volume failed with "worker may not send unwrap_key".

**Cause.** Converting the blocks needs both plaintext keys, which a worker must not get.

**Fix.** The error names the cause and the remedy. The standby still cannot follow such a source.

**Test.** `test_demoted_volume_with_another_key_names_the_remedy`.

**Cost.** None.

**Why it remains.** The demotion's snapshot and the imported blocks share one volume, which has one key. Converting needs a process with both plaintext
keys and the repository, and a worker must get no key. Replacing the volume would destroy the writes that the demotion keeps.
