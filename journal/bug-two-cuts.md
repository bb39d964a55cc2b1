# One snapshot name stood for two instants

**Found by** independent testers (models) of the API and of backups, and a code review.

**How it showed.**

- A schedule's retry, or a repeated request id, took the snapshot of a volume that had since entered the consistency
  group. It had a write whose predecessor the rest of the group lacked.
- `snapshot create a@x a@y b@y` cut `a@y` and `b@y` separately.
- A group revert accepted snapshots that `--all` had cut before the volumes joined, and restored a torn state.

**Cause.** "Taken together" was inferred from equal epochs and request ids, differently in two places, and not checked in
two others. The planner grouped names by their position in the request.

**Fix.** Each snapshot records a `cut_id`, and `were_taken_together()` is the only test. The planner groups by consistency
group and name, and never completes a group that has the name in part. That fails the request for this group only. The
scheduler omits such a group. Records that a catalog restore has rebuilt count as separate cuts.

**Test.** `SnapshotCutTest`.

**Cost and limits.** One field in each snapshot record. Snapshots of earlier releases keep the old test, because nothing
records when a volume joined. It detects the first two cases, and not the third. No fix has been tried for that one, and
`tests/known_issues/test_older_records.py` shows it.
