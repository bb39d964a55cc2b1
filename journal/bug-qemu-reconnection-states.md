# Three states of QEMU that a gateway's restart causes (open)

**Found by** independent testers (models) of vhost-user guests. The causes are from the source of QEMU 7.2.22.

## QEMU stops watching its socket

**How it shows.** A gateway restarts under a paused guest, or dies during QEMU's handshake. The guest stalls, at once or at the next restart.

**Cause.** At a close, `vhost_user_async_close` removes the socket's event handler. Only `vhost_user_blk_disconnect` and the creation of a device install it. `vhost_user_async_close_bh`
skips that call if `vhost->vdev` is null, as it is while the device is stopped and after a failed handshake. QEMU's commit 6eaf0e612b, in 9.1, installs the handler there too.

| Option | Verdict |
| --- | --- |
| Send a message, or close the new connection | It has no effect. Without the handler QEMU reads nothing unprompted, and ignores a close. The back-end channel ended with the old process. |
| Listen only when a handshake can finish | The kernel completes a connection before the gateway accepts it, so a process can die in between at any time. |
| Keep the device started | QEMU stops it at each pause, whatever the back end replies. |
| Keep the sockets in a process that outlives the gateway | Not built. It would avoid both triggers, but needs a new daemon or systemd's descriptor store, and a record of each connection's settings that survives a kill. |

So no gateway can avoid the trigger from within its own process. `status` gives the [remedy](bug-remedy-crashes-qemu.md).

**Test.** `test_guest_survives_a_restart_after_one_that_found_it_paused` and `test_guest_survives_the_death_of_its_gateway_during_a_reconnection` are expected failures.

## A paused guest's device runs through its migration

**How it shows.** QEMU reconnects while its guest is paused, and the guest then migrates. The destination refuses its disk, although its memory is complete.

**Cause.** `vhost_user_blk_connect` starts the device without a check of `vm_running`, also in the development branch. The migration finds the guest paused, and stops no device. So the ring
keeps its [recovery flag](vhost-user.md#migration-without-a-back-end), and equals that of a gateway that has died. No message tells the gateway that the guest is paused.

| Option | Result |
| --- | --- |
| Set the flag only at a ring's first request with logging on | Tried. The paused guest migrated. But `StopOrderTest.StaleGuestWaitsForADiskOnAnotherGateway` then served stale memory: its idle disk is the last to stop, and dies without a flag. Reverted. |
| Do so only while no other device has a [lock on the dirty log](bug-unstarted-disk-hides-stale-memory.md) | Not built. Another gateway's device can join at any time. It would have to wait for the idle one's flag before its first write, or a paused gateway would hide stale memory. It would help only guests with one disk. |

Both trade a refusal, which a resume prevents, for a way to lose data.

**Test.** `test_guest_migrates_after_a_restart_that_found_it_paused` is an expected failure.
