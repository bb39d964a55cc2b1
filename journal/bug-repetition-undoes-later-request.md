# A repeated or delayed request undid a later one

**Found by** independent testers (models) of the API and of the control plane, and a code review.

**How it showed.** A repeated `detach --force` ended a newer attachment. A repeated attach of a snapshot undid its detach.
A delayed `tenant set` or `tenant delete` undid a later one. By reading, and then in tests: a repeated deletion deleted a
volume that had been attached since, or the snapshot of a volume that had joined its consistency group since.

**Cause.** A request that asked for the present state skipped the order check, but still overwrote the later request's
stamp. Its next repetition then passed as the latest. That exemption looked up `VOLUME@SNAPSHOT` as a volume, and so held for
every attach of a snapshot. An accepted deletion skipped the whole check. Tenants, the snapshots of a fenced gateway, and
snapshots of a group or of all volumes had none.

**Fix.** A later stamp is never overwritten. The exemption no longer depends on the present state: a stamp records a hash of
the requested state, and the id of the last stamp that differed. A request passes if everything since its clock has asked for
the same. Only the detach of a detached volume still passes, because its task is bound to the old attachment. The missing
subjects are checked, and a volume records when it joined its group. `--all` omits newer volumes instead of failing, since a
busy cluster creates them all the time.

**Test.** `RequestOrderTest`.

**Cost.** Up to 14 bytes in a stamp. Two different `tenant set` commands within a round trip now conflict, as two `volume limit` do.
