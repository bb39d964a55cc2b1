# Deadlines alone starved jobs, and made backups full

**Found by** three independent testers (models), of backups and of overload.

**How it showed.** Beside an hourly schedule, every daily backup was full. Beside a schedule whose runs outlast its
interval, daily backups were dropped silently. 600 idle standbys kept a backup from starting. A run that failed for one
volume uploaded the others again every 30 s.

**Cause.** The earliest deadline always ran first, so a newer snapshot became the base before an older one's backup, and
recurring jobs passed all others. A repeated run knew only the lineage's newest backup.

**Fix.** A new job gives its deadline to the lineage's earlier jobs, and epochs break ties. The class with fewer running
attempts, standby jobs or the others, gets the next slot. A replaced backup is logged, and shown in `status`. The
lineage records each schedule's last backed-up epoch.

**Rejected.** Alternating between the classes: long backups would take every slot, and polls would get one turn for each
finished backup.

**Test.** `JobTest.FrequentScheduleNeitherPassesNorStarvesARareOne`, `SkippedScheduledBackupIsReported`,
`StandbyPollsLeaveSlotsToABatch` and `RepeatedRunDoesNotBackASnapshotUpAgain`.

**Cost and limits.** A frequent schedule waits for a rare one's job on the same volume. A backup is still full if a
newer snapshot's backup starts before it is submitted, or during its backoff.

That remains open, as `JobTest.RetriedBackupOfARareScheduleIsIncremental` shows. None of these options was built:

- Hold the newer backups until the retry has succeeded. One failing backup would then stop the frequent schedule.
- Use an older backup as the base. The catalog records only the newest, and the frequent schedule may have deleted every older snapshot and backup.
- Use the newer backup as the base. Exports and standbys assume that a base precedes its increment, and is no larger.
