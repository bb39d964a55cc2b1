# The manager's attachment state machine and migration record

## Problem

`migrate --finish` and `--abort` must be repeatable, and their caller ends one guest after a success. Release
0.2.1 inferred the last outcome by comparing six grants, which only the two commands maintained. Independent
testers (models) showed these wrong answers:

- `--finish` succeeded with the volume on its source, after a fence had cancelled a waiting migration.
- `--abort` succeeded although the destination had written, if the source was fenced meanwhile.
- `attachment_id` returned to its old value after an abort, so a delayed forced detach hit the next guest.
- The abort of a waiting migration [could not be repeated](bug-repeated-abort.md).

## Decision

`step_attachment(record, event)` is a pure function, and `ClusterState::apply_edit()` performs its effects. The
outcome changes inside the steps, so a fence or a detach cannot omit it. An abort is `ABORTING` until the source's
renewal reports whether another writer has intervened. If the source is detached first, nobody will report
that, and the outcome is `UNKNOWN`, for which both commands fail.

Reverts and imports still choose their own grants for a detached volume, and a catalog merge edits the stored
records before a leader loads them.

### Records that something else has changed

A manager of 0.2.1 keeps unknown fields while it changes the attachment, and so does a merge.

| Option | Result |
| --- | --- |
| Use the record only at cluster version 4 | The wrong answers remain until the finalization, with two code paths. |
| Store the grant for which the record holds | 0.2.1 starts and cancels a migration, and records a late abort, without a new grant. |
| Store a digest of the attachment's fields | Chosen. One check at loading covers 0.2.1 and merges. |

After a mismatch, `load_migration()` reconstructs what the grants prove. A handover that a renewal has followed
becomes `UNKNOWN`, because after a merge that grant may be an abort's. Below version 4, each step also writes the
three fields that 0.2.1 reads.

### The attachment's id

Hashing the migration's id would change it for a migration that never started, and a reconstruction would
reset it. The id hashes `last_standby_grant` instead, which only rises. It stays as in 0.2.1 unless a migration is
running or was aborted. A migration that 0.2.1 both starts and ends by a fence leaves no trace, so the id can
still repeat across that one.

## Wrong guesses

- The first version let each accepted request replace the outcome. An independent tester (a model) noticed that
  a `--to` which failed at once then hid a late abort, and a repeated `--abort` succeeded. `previous_outcome` now
  answers an abort until the next migration starts.
- A repeated `--finish` trusted `HANDED_OVER` before the groups had reported. The same tester restored a backup
  from between two migrations. It now waits for the reports, as `--abort` does.
- 0.2.1 took an abort for late only if the displaced grant equaled the abort's. A second renewal can precede the
  source's report, so any displaced grant above the destination's now counts.

## Not deleted

`order_epoch` and the precautionary fences look like support for running managers of 0.2.0, but three things need them:

- A leader of 0.2.1 takes a missing epoch for a rollback to 0.2.0, and then renews every volume in each `gateway fence`.
- A backup from 0.2.0 can still be restored, and the grants that followed it have left no evidence in the groups.
- [`catalog restore`](explicit-restore.md) uses them to suspect every silent gateway below version 4.

## Tests

`AttachmentStepTest` has the transition table, and checks invariants over every sequence of seven events.
`StoredMigrationTest` covers the conversion, and `tests/faults/test_migration_outcomes.py` alternates the two
releases' managers. `PendingChangeTest` and `StaleGatewayTest` have the wrong answers. `migration.pml` checks that
a successful abort implies that the destination has not written.

## Cost

One more catalog change for each volume of a migration, and a copy of the volume's record for each step.
