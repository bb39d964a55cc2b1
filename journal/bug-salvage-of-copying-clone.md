# The salvage of a copying clone omitted its uncopied blocks

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

With every node intact, the image of a new clone was 99% zeros, reported as `damaged_ranges`.

## Cause

`volume salvage` never read the origin.

## Fix

The manager names the origin's groups and snapshot. A member without gaps lists its uncopied blocks in the existing field of
its reply, less those that an unapplied entry changes. The command reads them from any origin member that has the snapshot, which needs
no quorum. With an older manager or node, they are reported as damaged, as before.

## Test

`tests/faults/test_clone_salvage.py`.

## Cost

Two Protobuf fields.
