# A memory hot plug ended the alarm of a stalled guest

**Found by** an independent tester (a model) that followed earlier leads.

**How it showed.** QEMU 7.2 had reconnected without a handshake. After a DIMM was added, `status` had no cause, and the disk
stayed stalled.

**Cause.** Any message counted as a handshake.

**Fix.** Only `GET_FEATURES`, `SET_OWNER` and a ring's start do. The alarm of a stalled client now also makes `health`
`degraded`.

**Test.** `test_alarm_of_a_stalled_guest_survives_a_memory_hot_plug`.

**Cost and limits.** A paused guest without a handshake makes the cluster `degraded` too, since the gateway cannot tell it from
a running one.
