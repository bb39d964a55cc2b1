# A key rotation of many volumes always failed for the same ones

**Found by** an independent tester (a model) of large fleets.

**How it showed.** If the provider's work took over 20 s in all, the first 250 volumes failed, although Vault answered every request.

**Cause.** The provider's queue serves the newest call first, and each task's timeout ran from its start.

**Fix.** The timeout runs from the provider's last success, for creations too. A first-in queue alone would still fail once the queue takes
longer than the timeout.

**Test.** `test_key_rotation_outlasts_the_request_timeout_while_vault_answers`.
