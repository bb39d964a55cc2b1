# One transient 404 marked an intact backup as damaged

**Found by** an independent tester (a model) of the [fix that lets every reader write marks](bug-damage-found-by-another-cluster.md). The first two are its regressions.

**How it showed.**

1. One read of the second site's `verify` got NoSuchKey. The first site's keep count then removed a group's only whole backup.
2. The same reply to a standby made the source's next backup full, which the half-full standby could not import.
3. A group's standby kept repeating a partly imported cut with an unreadable pack, although the source had marked it and made a full backup.
4. A standby without write access warned about the missing mark only in its worker's log.
5. A standby records no pack that the server's own checksum makes unreadable. That has [its own fix](bug-standby-ignores-unreadable-pack.md).

**Cause.** `Lineage::diagnose_read_error` turned one kNotFound into kCorruption, and nothing clears a mark. The search for the last whole cut skipped marked backups. A standby gave up a partial cut
only after kCorruption or kNoSpace.

**Fix.**

- An object is missing only if a fresh, nonempty listing and a read both lack it. Otherwise the error is kUnavailable, and the job repeats. The same holds for an unlisted pack, group commit or base.
- A pack is read a second time after kNotFound or a wrong checksum.
- A listed pack that no read finds is marked in the fourth attempt, like any unreadable one. A backup's fourth attempt also abandons a base that stays unlisted, so that backups continue.
- If damage is recorded, a keep count searches once more without the records, and retains that result too. So a record can only add to what it retains.
- A partly imported cut loses its priority if a member is marked. The standby lists the marks only if a newer cut exists.
- A standby's error includes its last warning.

**Rejected.**

- Clearing a mark after a successful `verify`: locked buckets refuse it, and the catalog and the full backup have followed already.
- Marking an unreadable pack after a standby's fourth failed poll (5). Polls fail for any reason and without end, so each short outage would satisfy the count, and one more failed read would write a false mark.
  It needs a count for each pack.

**Tests.** In `AttemptTest`: `TransientNotFoundMarksNoBackup`, `TransientChecksumErrorMarksNoBackup`, `ListedPackThatNoReadFindsIsMarkedInTheFourthAttempt`,
`VerificationMarksNoBackupWhosePackOrCommitIsOnlyUnlisted`, `BackupAbandonsAnUnlistedBaseOnlyInItsFourthAttempt`, `KeepCountRetainsTheLastWholeCutDespiteAMark`,
`StandbyAbandonsAPartlyImportedCutThatIsMarked` and `StandbyThatCannotMarkDamageReportsTheRemedy`. `KeepCountRetainsAWholeCutBehindACommitWithoutItsReusedMember` had expected the removal of the
last whole cut after a mark. It now expects that only after a newer whole cut. An independent reader (a model) found that it would then pass if marks were ignored, and added a marked newer cut.

**Regressions of this fix**, which another independent tester (a model) found:

- MinIO omits a pack with a corrupt `xl.meta` from listings, and fails its reads with status 500. The confirming read then gave kUnavailable for ever, which stopped the volume's backups and standbys.
  Now a pack is also missing if that read fails between two nonempty listings that lack it. The read has no retries, since those take 23 s for each backup that references the pack.
  Tests: `PackThatIsUnlistedAndUnreadableIsDamaged` and `OutageDuringTheReadOfAnUnlistedPackMarksNoBackup`.
- A listed manifest that no read finds stopped a standby, although a later full backup existed. If listings and reads disagree twice, a standby now skips the backup in favour of a later one, without a mark.
  `verify` marks such a manifest in its fourth attempt. Tests: `StandbySkipsABackupOnWhichListingsAndReadsDisagree` and `ListedManifestThatNoReadFindsIsMarkedInTheFourthAttempt`.

**Cost and limits.** While listings omit an existing pack, the volume's listings, verifications and prunes fail and name it, as for an omitted manifest. They used to treat its backups as damaged.
A damaged whole cut stays until a newer whole one exists. A server that fails a pack in a job's fourth attempt, or twice corrupts a reply, still causes a false mark. So does one corrupt reply for a manifest.
