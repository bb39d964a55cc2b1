# A saved guest could not be restored after two gateway restarts

**Found by** an independent tester (a model) of vhost-user guests.

**How it showed.** After two restarts, QEMU 7.2 had a started device on a connection without rings. A save completed, and each
restore failed or marked the device as broken.

**Cause.** The gateway answered `GET_VRING_BASE` with the default index 0 for a ring that the connection had never set up.

**Fix.** It sends an empty reply, after which QEMU takes the ring's used index. Closing the connection would also do that, but
would make QEMU reconnect without a handshake again. A reload transfers only an index that was set. Release 0.3.0 transfers one
for every ring, so the ring needs a size too.

**Test.** `SessionTest.StopReportsNoIndexForARingOfAnEarlierConnection` and `TransferTest.RingWithoutSettingsGetsNoIndex`.

**Cost and limits.** None.
