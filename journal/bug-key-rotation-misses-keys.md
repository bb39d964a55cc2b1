# A key rotation could add no key, or miss a clone

**Found by** an independent tester (a model) of catalog restores.

**How it showed.** With both sites' key files, `key rotate` selected the other site's key. A clone that was created during a rotation kept
the old wrapping key.

**Cause.** Any key that sorted last counted as that of an abandoned rotation. The volumes were listed once, at the start.

**Fix.** An empty file, NEW.replaces-OLD, says which rotation a key was created for; earlier releases ignore it. A last task wraps the keys
of the new volumes once all others have ended.

**Test.** `test_key_rotation_adds_a_key_beside_that_of_the_other_site` and `test_clone_during_a_key_rotation_gets_the_new_key`.
