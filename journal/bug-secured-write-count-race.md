# A test reads the count of secured writes too early

## Who found it

The CI.

## How it showed

`test_restored_catalog_learns_the_spare_that_replaced_its_own` failed once in `assert_write_is_secured`. The
logs showed that each attempt's write had completed within 82 ms while the devices hung, with the same
primary.

## Cause

The helper read `secured_write_count` from `status` right after the write, but a node reports it only every
100 ms. In an instrumented run, the count rose only after that reading in 1 of 30 attempts. A faster `status`
misses it more often.

## Fix

Both readings of the count wait for two heartbeats of each node. An earlier write can therefore no longer be
counted for the attempt either. The attempts and their limits are unchanged.

## Test

The three tests that call `assert_write_is_secured`.

## Cost

About 0.4 s for each attempt.
