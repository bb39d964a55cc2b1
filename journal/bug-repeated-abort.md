# The abort of a waiting migration cannot be repeated

## Who found it

An independent tester (a model) of migrations.

## How it showed

`migrate --abort` cancelled a migration that had not started. Its repetition failed with `is not migrating`.

## Cause

Such an abort issues no grant, so it records no `abort_grant`.

## Fix

The [migration record](migration-record.md) has the outcome `CANCELLED`. Recording the current grant instead
could have hidden that an earlier abort was late.

## Test

`PendingChangeTest.AbortOfAWaitingMigrationCanBeRepeated`.

## Cost

One catalog change for each volume of a cancelled migration.
