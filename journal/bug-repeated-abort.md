# The abort of a waiting migration cannot be repeated

## Who found it

An independent tester (a model) of migrations.

## How it showed

`migrate --abort` cancelled a migration that had not started. Its repetition failed with `is not migrating`.

## Cause

Such an abort issues no grant, so it records no `abort_grant`.

## Fix

None has been tried. Recording the current grant could hide that an earlier abort was late.

## Test

`PendingChangeTest.AbortOfAWaitingMigrationCanBeRepeated` is an expected failure.

## Cost

None yet.
