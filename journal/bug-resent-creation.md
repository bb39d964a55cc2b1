# A resent creation recreated a deleted object, and deletions failed the snapshot of all volumes

**Found by** a code review.

**How it showed.** A creation without a request id took effect, and its reply was lost. Another command deleted the object. After a
failover, or 16 s, the client's repetition created it again. Separately, `snapshot create --all` failed if a tenant deleted that snapshot
name just then, or if any volume was deleted while it ran.

**Cause.** Deleted names were only in the leader's memory. They refused a whole request, whoever had deleted them.

**Fix.** The client marks a repetition. The catalog keeps the highest id of a deleted volume, and for each volume that of a deleted snapshot.
A marked creation of a missing object fails if that id is newer than its clock. Tenants and schedules have no ids, so any deletion of one
counts. A durable list of names was rejected, because it is either unbounded or incomplete. `--all` ignores a tenant's deletion that found nothing,
and omits what has been deleted since it began, as if the deletion had followed it.

**Test.** `ResentRequestTest`.

**Cost.** After a failover or 16 s, a repetition also fails if some other volume, or another snapshot of its volume, was both created and deleted while it was in flight.
About 20 bytes in a volume's record.
