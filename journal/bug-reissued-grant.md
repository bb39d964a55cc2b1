# A restored catalog issued a silent gateway's grant again

**Found by** a code review, and shown by independent testers (models) of clients and of the core.

**How it showed.** A migration or an attach followed the backup, and its gateway fell silent before it had used its grant. After the restore, `gateway fence` ignored that
gateway, and a migration, resize or attach issued the same grant. The old gateway then fenced the running guest, and overwrote its data.

**Cause.** No group showed the grant, so no merge ran.

**First attempt.** Each attach and migration first committed evidence in a group, and the merge then recorded that the next grant might be taken. Testers found case after case: a
backup during that commit equaled the groups, a backup during one migration hid the next, release 0.2.0 left no evidence, and imports ignored the record. Lost renewals and aborts
were never covered: `gateway fence` of an owner used the very grant of its lost resize. The evidence named no gateway, so one gateway's fence waited for the volumes of others.

**Fix.** One invariant, which needs no evidence and which the earlier releases also keep: no gateway gets a grant that is two margins, of 1,000 each, above the last committed one.
A leader notes the grant that it inherits. Once two voters of each group have reported, a fence two margins above it excludes every lost grant.

- The manager's own fence goes there in one step, because no gateway gets a later grant until it has committed. An attach, an import and a revert begin with it.
- A renewal reaches its gateway before it commits, so it advances by one margin, and two are needed. With one large step, the lost leader and the restored one would choose the same grant.
- A fence that excludes a gateway continues until it has reached that limit (`finish_fence()`). That covers a detach, an abort and `gateway fence`. A finished migration continues only
  if a gateway is suspect: a tester showed that it otherwise hung on a destination that had just died.
- Every release takes the standby's grant to be the next, so a migration begins with those renewals if another gateway may hold that. A code review found that always doing so kept a guest on a host whose
  state file was unwritable, and that the merge's own fence had kept a single margin.

Evidence now only tells `gateway fence`, a forced detach and a forced abort which volumes to fence. It has the grant and a hash of the gateway's name, in the bits of `import_version` below a
counter, which every release stores and merges. The record has it before the groups, so a backup from any instant has it or is merged. A gateway that has not registered since an
older release led may hold any grant, so its fence covers every volume. A forced abort of a lost migration is refused once the attachment has had a handover, because it may concern that one.

**Rejected.** A floor from the wall clock: safety would depend on it. A leader generation that nodes acknowledge: it needs a new stored record, and
a majority of all nodes for any attach. Renewing every volume in each `gateway fence` after a failover: the fence of a dead hypervisor must be quick. Renewing in the merge: it would end a live migration
whose destination is merely slow.

**Later.** `gateway fence` still succeeded if the evidence was in groups without a quorum, or if a precautionary renewal made no progress for 3 s. That kept an unrelated volume from failing the
command, but the leader cannot tell an unrelated volume from one with a lost grant. For a gateway that has not registered with the leader, the command now succeeds only once every volume is
examined and fenced. It takes the listed volumes at once, so their failover does not wait, and `--force` gives the former behavior.

A migration repeated the grant that 0.2.0 had given to a gateway which the backup lacks. The volume's record now tells whether an attach or migration has exceeded all lost grants since an
older release led. If none has, the migration takes the renewals.

**What remains.** If the managers were rolled back after the backup, a migration of 0.2.0 changes only the lost catalog and the silent gateway. The backup and every report are then the same as after a
plain failover with a dead hypervisor. So only renewing every attachment in each such fence would cover it, which pauses every guest and fails for any other dead gateway. The operator knows of the
rollback, so the restore procedure now deletes the leader's key in that case, which makes every silent gateway suspect. Without that step, `gateway fence` misses the grant until the volume's next detach or attach.
The command also misses a volume that was created since the backup, if all its nodes are silent and nothing has caused a merge. The bound assumes fewer than 500 renewals in a row of which none commits.

**Tests.** `RestoreGrantTest`, `RestoreStandbyTest`, `RestoreMigrationTest`, and `tests/faults/test_lost_grants.py` with a manager of 0.2.0.

**Cost.** One catalog transaction, and one commit in each group, for each attach and migration. Under each leader, a volume's first attach or import takes one more fence, and its first abort two more
renewals, each a short pause of the guest. Finishing it needs the destination, if the leader has never heard the source. Grants grow by 2,000 each time.
The first migration after an upgrade takes two renewals. If a gateway and the leader fail together while any volume is unavailable, `gateway fence` needs `--force` to report success.
