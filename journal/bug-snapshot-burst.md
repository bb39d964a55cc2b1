# The nightly snapshot of 400 nodes tripled write p99

## Who found it

A benchmark of `1cd4f67` with 400 nodes and 12,000 volumes of eight groups.

## How it showed

`snapshot create --all` took 10 s, in which write p99 was 3.6 to 3.9 times idle. The promise allows three times,
and ten minutes.

## Cause

Under load the commits were limited to 100 a second for each node. That is 1,200 in the 12-node `storm`, where
the promise holds, and 40,000 here. The manager, etcd and a gateway do not grow with the nodes, nor do the
cores of this benchmark.

## Fix

Under load the commits are also limited to 1,200 a second in all. That limit rises so that a request takes at
most four minutes. An idle cluster is as fast as before. `bench fleet` now has this set-up, and measures p99
over the snapshot's own interval, with and without a dead node.

## Test

`LargeClusterPacingTest`. `StormTest` asserts the promise in virtual time; it has no model of CPU time, so it
also passes without this fix.

## Cost

The snapshot of 12,000 volumes takes 80 s instead of 10 s under load, and the volumes' instants are spread
over that time. [earlier-figures.md](earlier-figures.md#fleet) has the figures.
