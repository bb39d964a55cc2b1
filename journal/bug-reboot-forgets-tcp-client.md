# After a reboot of the gateway's host, an unforced detach ended a running TCP client

**Found by** an independent tester (a model) of the gateway.

**How it showed.** The gateway restarted with another boot id while an idle QEMU on another host had an export open. `volume
detach` succeeded without `--force`.

**Cause.** The gateway dropped all of its state file's users after a reboot, although only the local ones end with it.

**Fix.** `ExportUser.is_remote` marks a TCP client, which is kept. Keeping each user without a process id would also keep the
local clients of a gateway in a container.

**Test.** `ExportUsersTest.OnlyARemoteUserOutlivesAReboot`.

**Cost and limits.** A state file that release 0.3.0 wrote lacks the field, so that one reboot still forgets.
