# Jitter on all links makes a healthy node count as slow

## Who found it

A run of the scenario tests with [other seeds](seed-sensitive-tests.md).

## How it showed

With heavy jitter on every link, `status` named one node slow, and the manager moved its primaries. No voter changed.

## Cause

Not diagnosed further than this: the verdict compares a few samples of one node with the median of five others, and random delays
can meet that rule.

## Fix

None has been tried.

## Test

`UniformJitterTest` is an expected failure. So is one check of `SlowHostTest`, with other seeds than the default.

## Cost

None.
