# A partial outage made a standby mark an intact backup (fixed in part)

**Found by** an independent tester (a model) of the standby's [damage marks](bug-false-damage-marks.md). It was a regression of that fix.

**How it showed.** A proxy answered every read of a pack with status 502 for 130 s. The standby marked the backup, the source's next backup was full,
and the half-full standby had no space for it.

**Cause.** The standby takes a readable repository marker as evidence that only one pack fails. Nothing clears a mark.

**Fix.** Statuses 502 and 504 come from a proxy, and say nothing about an object. Like throttling, they restart the count of failed polls.

**Cost.** A proxy that lastingly answers 504 for one pack now stops the standby, which reports that error, until it is repaired or a backup is full.

**Open.** Status 500 for over a minute still leaves a mark. Until it ends, it cannot be told from a corrupt pack, and ignoring it would let the source's keep count remove
the last intact backup. A later successful read could clear the mark, but marks are in both the repository and the source's catalog. That was not attempted.

**Tests.** `StandbyPollTest.ProxyErrorsMarkNoBackup` failed before the fix. `ServerErrorsThatEndAfterTwoMinutesLeaveNoMark` is the expected failure.
