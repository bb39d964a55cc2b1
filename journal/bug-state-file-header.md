# A flipped bit in the state file's header prevented every start

**Found by** an independent tester (a model) of gateways.

**Symptom.** With a bit of the header's version flipped, the gateway exited at each start. A code review found the same
for a read error.

**Cause.** The checksum does not cover the header, and only a checksum failure counted as a lost file.

**Fix.** Every failure to load the file counts as its loss. A file of a newer release is still refused, because its
version is inside the checksummed contents.

**Test.** `tests/e2e/test_gateway_state_file.py`.

**Cost.** None.
