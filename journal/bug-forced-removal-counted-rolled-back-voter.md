# `node remove --force` counted a rolled-back voter

## Who found it

An independent tester (a model) of the operator's tools.

## How it showed

One holder of a write was stopped, and the other had started on an old image of its disk. The forced removal
of the first succeeded, which banned the only store with the write.

## Cause

The check required two voters with the current membership, but not that they can vote.

## Fix

Both must be verified.

## Test

`CopyCountTest.ForcedRemovalDoesNotCountARolledBackVoter`.

## Cost

A forced removal is refused while a remaining voter waits after its restart.
