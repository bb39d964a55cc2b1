# An earlier migration's outcome answered for a later one

## Who found it

An independent tester (a model) of clients.

## How it showed

After one aborted migration, the next one's destination wrote, died and was fenced. An unforced `migrate
--abort` then succeeded, which permits the source's guest to resume. In the reverse case, `--finish` succeeded
after `--abort` had cancelled a waiting migration, with the volume still on its source.

## Cause

Both commands succeed when repeated, by a record of the last outcome. An abort by a fence, and an abort of a
migration that had not started, left the earlier record.

## Fix

Each of them replaces that record.

## Test

`PendingChangeTest.EarlierAbortDoesNotCountForAMigrationThatAFenceHasEnded` and
`FinishFailsAfterAnAbortHasCancelledTheNextMigration` fail without it.

## Cost

One catalog change for each volume of a cancelled migration.
