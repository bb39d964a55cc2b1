# A removed authority kept its open connections

**Found by** an independent tester (a model) of keys and certificates.

**How it showed.** After the documented replacement of the authorities, an open NBD connection still wrote, and an open gRPC connection
still created volumes.

**Cause.** A reload checked open connections only against the revocations.

**Fix.** If a reload changes the authorities other than by appending, each open connection's chain is verified again, without regard to
time. The API verifies each cached certificate once for each reload. It costs one signature check for each connection at that step.

**Test.** `test_removed_authority_loses_its_open_connections`. The API has only the tester's script.
