# A volume without its key stopped its consistency group

**Found by** an independent tester (a model) of encryption.

**How it showed.** An attach failed during an outage of Vault. After the gateway restarted, the other volumes of that
consistency group stalled, although their keys were cached.

**Cause.** A consistency group serves once each volume has fenced its groups, and a volume fenced only with its key.

**Fix.** The fence needs no key, so only the requests wait for it. The volume is still reported as opening, so that its attach
waits.

**Test.** `test_volume_without_its_key_does_not_stop_its_consistency_group`.

**Cost and limits.** None.
