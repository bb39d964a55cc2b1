# A restored catalog issued a silent gateway's grant again

**Found by** a code review, and shown by independent testers (models) of clients and of the core.

**How it showed.** A migration or an attach followed the backup, and its gateway fell silent before it had used its grant. After the restore, `gateway fence` ignored that
gateway, and a migration, resize or attach issued the same grant. The old gateway then fenced the running guest, and overwrote its data.

**Cause.** No group showed the grant, so no merge ran.

**Fix.** A gateway gets a new attachment's or a standby's grant only after a group has committed evidence, the same that protects retention. The merge then records that the
next grant may be taken. An attach skips it. A migration, a forced abort and the fence of a silent gateway first renew the attachment, and a renewal always skips it.
Renewing in the merge itself was rejected, because it would end a live migration whose destination is merely slow to answer.

**Tests.** `RestoreStandbyTest`, `GrantOfALostAttachIsNotIssuedAgain`.

**Cost.** One catalog transaction, and one commit in each group, for each attach and migration. Neither starts while no group of the volume has a quorum. A grant that an
older manager has issued leaves no evidence.
