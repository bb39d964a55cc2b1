# Backups inherited objects that were expired, archived or not locked

**Found by** an independent tester (a model) who tried the failures that other systems' users report, and one of the
operator's tools.

**How it showed.** A backup inherited packs behind delete markers, and was lost with them. With archived packs, or with
packs in GOVERNANCE mode under a new `--lock`, every increment failed. In a copied bucket, a backup that was listed as
locked had unlocked packs. A group whose bases were all lost needed an attempt for each.

**Cause.** A base counted as usable if its packs were listed with their sizes, and its manifest's record of their locks
was trusted. A group's job stopped at its first unusable base.

**Fix.** A delete marker, an archive storage class, or a refused extension of a lock makes the next backup full, and
`verify` warns of the first two. Locks are extended before the first upload. The oldest pack's lock is read back, and
all are extended if it is short. After one unusable base, the job checks those of the other members.

**Test.** `LockedBackupTest.InheritsNoPackBehindADeleteMarker`, `LocksThePacksOfACopiedBase`,
`FaultTest.BaseThatCannotBeLockedIsRefusedBeforeAnyUpload`, `S3ClientTest.ListsTheArchiveStorageClasses` and
`test_group_recovers_from_lost_bases_and_its_partial_restore_fails`. Also
`RepositoryFaultTest.IncrementInheritsNoArchivedPack`, `RepeatedBackupDoesNotReuseAnExpiredBase` and
`VerificationWarnsOfAnExpiredPack`.

**Cost and limits.** One more request for a locked increment. A rule still destroys the backups whose packs it expires
later, so the manual forbids such rules. The archive tiers of Intelligent-Tiering do not show in a listing. The storage
classes were tested only with a proxy.
