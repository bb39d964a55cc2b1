# An abandoned attach took effect after a later detach

**Found by** an independent tester (a model) of clients.

**How it showed.** A volume's groups stalled for 3 s. The caller of `volume attach` gave up, and cleaned up with `volume detach --force` or `gateway fence`, which exited with 0 at once. After the stall the
volume was attached. `volume migrate --to` did the same to `--abort` and to the fence of its destination. The reverse also held, in 0.2.0 too: a detach or an abort that waited for a paused
gateway undid a later attach or `migrate --to`.

**Cause.** Since the [fix for lost grants](bug-reissued-grant.md), an attach waits for a commit before it records its gateway. The later request saw no attachment, and the waiting one never checked for it.

**Fix.** An accepted attach, detach, migration or abort is a pending change of its volume until the record shows it. A later request for the opposite, or a fence of its gateway, cancels it, and it then fails. A detach that was issued before
the attach cancels nothing. The list is in memory. A request that is resent after a failover is refused by the volume's stamp, or by the gateway's `fence_id`, which another tester found missing.

**Test.** `PendingChangeTest`.

**Cost.** One catalog change for each `gateway fence`.
