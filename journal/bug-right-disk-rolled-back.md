# A right disk counts as rolled back after a start on an old image

## Who found it

An independent tester (a model) of restarts.

## How it showed

Two nodes started once on old disk images, and then on their right disks. Their groups stayed unavailable,
although all three disks had every write.

## Cause

The old image gets the next start count, and its heartbeat raises the manager's mark above the right disk's.

## Fix

None has been tried. The former mark could stay valid until a member of the rolled-back store has passed its
restart check. That changes a restart rule, so it needs the model.

## Test

`WrongDiskTest` is an expected failure.

## Cost

None yet.
