# An unwritable client file blocks new clients without a manager

**Found by** an independent tester (a model) of gateways.

**Symptom.** The client file existed, and could not be saved. No alarm showed that. Once the manager was down, no new client was answered, although the state file was writable.

**Cause.** A successor relies on an existing client file, so `ClientFile::get_saved_sequences` then ignores the state file. A failed save is only logged.

**Fix.** None was tried. The outdated file would have to be removed before the state file may count.

**Test.** `tests/known_issues/test_unsaved_client.py` has the expected failure.

**Cost.** None.
