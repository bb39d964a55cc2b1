# A standby with another key than its source reported only a denial

**Found by** an independent tester (a model) of encryption.

**How it showed.** With TLS, every update of a demoted volume failed with "worker may not send unwrap_key".

**Cause.** Converting the blocks needs both plaintext keys, which a worker must not get.

**Fix.** The error names the cause and the remedy. The standby still cannot follow such a source.

**Test.** `test_demoted_volume_with_another_key_names_the_remedy`.

**Cost.** None.

**Why it remains.** The demotion's snapshot and the imported blocks share one volume, which has one key. Converting needs a process with both plaintext
keys and the repository, and a worker must get no key. Replacing the volume would destroy the writes that the demotion keeps.

| Option, none of them built | Why not |
| --- | --- |
| Let a standby's attempt unwrap both keys | A worker could then read both volumes and all their backups, which [encryption](../docs/operations/encryption.md) rules out. |
| Give the worker a key that only converts | The block cipher has none. |
| Convert on the manager, which has the wrapping keys | Every block of every later import would pass through the leader's thread, in a new message. |
| Import through a gateway | It gets only the keys of its own volumes, so it would need a new grant and a new import path. |
| Refuse `standby demote` | The source may have no backup yet, and the demotion also has to stop this site's writes. |
| Replace the volume automatically | A clone can keep the demotion's writes, but the volume's other snapshots would be deleted unasked. |

The last option is the manual remedy. The documented one used to omit the clone, and so lost those writes. The test above now runs it.
