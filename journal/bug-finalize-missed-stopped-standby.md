# `upgrade finalize` missed a standby that had just stopped

## Who found it

An independent tester (a model) of upgrades.

## How it showed

It succeeded a second after the standby's stop, although that manager could have been rolled back.

## Cause

A standby counts as present until three checks in a row find its key unchanged.

## Fix

The command waits until each standby has written its key after a check that began after the command.

## Test

`UpgradeScenarioTest.StandbyThatHasJustStoppedPreventsTheRise`.

## Cost

With standbys, the command takes 2 to 7 s.
