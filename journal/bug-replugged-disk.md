# A disk that was plugged again on its chardev lost the connection

**Found by** an independent tester (a model) of vhost-user guests.

**How it showed.** After `device_del` and `device_add`, the gateway closed the connection because of an overlapping memory
region.

**Cause.** The session kept the first device's owner flag and memory table. So the second handshake was offered memory slots,
and added a region to the old table.

**Fix.** `GET_PROTOCOL_FEATURES` resets the settings if no queue runs and the back-end channel is closed, which shows the
removal. Resetting at the channel's close would discard the evidence of a clean end, which QEMU's close of the socket needs
next.

**Test.** `SessionTest.HandshakeAfterARemovalStartsWithoutSettings`.

**Cost and limits.** The removed device's memory stays mapped until that handshake or the connection's end.
