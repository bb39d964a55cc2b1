# `node remove` succeeded and removed nothing

## Who found it

An independent tester (a model) of membership changes.

## How it showed

A node ran on a second disk, was removed, and returned on its first disk. A later `node remove` exited 0, and
the node stayed.

## Cause

The lookup took the record with the highest id, which was the removed one.

## Fix

A present node always takes precedence over a removed one.

## Test

`MembershipSafetyTest.RemovalFindsThePresentNodeOfAName`.

## Cost

None.
