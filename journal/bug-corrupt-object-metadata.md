# One object with corrupt metadata stopped backups or verifications (fixed in part)

**Found by** an independent tester (a model) of unreadable repository objects.

**How it showed.** After one flipped bit in an object's `xl.meta`, MinIO omits the object from listings and answers its reads with status 500.

- With such a manifest, `backup create` of its volume had failed seven attempts after 240 s.
- With such a group commit, `backup verify` read no backup of the group's volumes. That was a regression of the [confirmation of damage](bug-false-damage-marks.md).

**Cause.** A job confirms the absence of an unlisted object with a read, and returned that read's error in every attempt.

**Fix.** A backup's index keeps the number of an unlisted manifest whose read fails. That needs no evidence, since every reader of the index checks each number again.
A verification counts a commit as damaged if it is still unreadable in the fourth attempt while the repository answers, which is the rule for packs.

**Cost.** Each backup of that volume waits for the retries of the failing read. If the manifest is its base, it becomes full only after its fourth attempt.

**Open.** Verifications, prunes and listings still retry beside such a manifest. Counting it as absent would let a prune delete the packs of an intact backup
during a partial outage, so they would need a third state, "unreadable", which was not built. A readable pack or commit that stays unlisted stalls verifications too, since it is no longer taken for damage.

The rule for commits has a regression, which another independent tester (a model) found: it also applies to a commit that was never written, and to throttled reads.
`verify` then marks an unfinished backup, which costs one full backup. The rule stays, since the stalled verification was worse. Requiring the commit's confirmation was not tried.
Its expected failure is `AttemptTest.FailingReadsOfAnUnwrittenCommitMarkNoBackup`.

**Tests.** `CorruptMetadataTest`. Two of its cases failed before the fix, and the third is an expected failure, as is `AttemptTest.FourthVerificationReadsTheBackupsBesideAPackThatStaysUnlisted`.
