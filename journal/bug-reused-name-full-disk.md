# A reused volume name failed after a restart on a full file system

**Found by** an independent tester (a model) of gateways.

**Symptom.** The gateway's file system was full, and `db` was deleted, created again and attached. After a restart, QEMU
reconnected to the old volume in the state file, and got `EIO` for good.

**Cause.** A new attachment waited for the state file only if that had an older grant of the same volume id.

**Fix.** It also waits if the file has its name for another volume. Delaying handshakes until the manager's first update
was rejected, because it does nothing while no manager runs.

**Test.** `StaleGatewayTest.NameIsNotReusedWhileTheStateFileHasAnotherVolume`.

**Cost.** That attach fails until the file can be written, and names the alarm.
