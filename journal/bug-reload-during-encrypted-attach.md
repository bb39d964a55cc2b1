# A reload failed if it overlapped the attach of an encrypted volume

**Found by** an independent tester (a model) of the gateway.

**How it showed.** The reload failed after 5 s with "a volume is not ready to be taken over". Meanwhile the gateway accepted no
client.

**Cause.** The predecessor left the manager before it had the volume's key, and the successor has no manager either.

**Fix.** The predecessor first waits until its own volumes are loaded, for up to 5 s, while it still accepts clients.

**Test.** `test_reload_waits_for_the_key_of_a_new_attachment`.

**Cost and limits.** A reload that fails for a missing key takes 6 s longer.
