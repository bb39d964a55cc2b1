# A Vault standby's redirect failed every creation

**Found by** an independent tester (a model) of keys and certificates.

**How it showed.** After a step-down without request forwarding, the configured server answered 307, which the manager took for a permanent
error.

**Cause.** Only 429 and 5xx counted as transient, and no redirect was followed.

**Fix.** One redirect is followed, to an address that vault_key_url could have, and never from https to http. Any other is transient.
libcurl's own option cannot restrict http to the loopback network.

**Test.** `test_manager_follows_the_redirect_of_a_vault_standby`.
