# A restored catalog issued a silent gateway's grant again

**Found by** a code review, and shown by independent testers (models) of clients and of the core.

**How it showed.** A migration or an attach followed the backup, and its gateway fell silent before it had used its grant. After the restore, `gateway fence` ignored that
gateway, and a migration, resize or attach issued the same grant. The old gateway then fenced the running guest, and overwrote its data.

**Cause.** No group showed the grant, so no merge ran.

**Fix.** A gateway gets a new attachment's or a standby's grant only after a group has committed evidence, the same that protects retention. The merge then records that the
next grant may be taken. An attach skips it. A migration, a forced abort and the fence of a silent gateway first renew the attachment, and a renewal always skips it.
Renewing in the merge itself was rejected, because it would end a live migration whose destination is merely slow to answer.

An independent tester (a model) found four faults in that fix:

- A forced abort succeeded for a finished migration. The merge cannot tell whether another one followed, so the abort is refused once the attachment has had a handover.
- The fence of a dead gateway waited for unrelated volumes. A gateway that has registered with this leader holds no lost grant, so its fence renews nothing.
- A backup during one migration hid the next. If a group has the standby's grant, the merge now records the grant after it.
- A backup during the evidence commit equaled the groups. A migration now adds evidence again with its grant. It does not wait for that commit, and an attach
  has none, so the README lists the rest.

**Tests.** `RestoreStandbyTest`, `RestoreMigrationTest`, `GrantOfALostAttachIsNotIssuedAgain`.

**Cost.** One catalog transaction, and one commit in each group, for each attach and migration, and a second commit for a migration. Neither starts while no group of the volume has a quorum. A grant that an
older manager has issued leaves no evidence.
