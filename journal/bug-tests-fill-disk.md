# The system tests filled the disk

**Found by** CI, on a machine with about 30 GB free. Earlier runs had more.

**How it showed.** Clusters of `test_standby.py` did not start: "capacity 512 MiB exceeds the 356.6 MiB of free space".

**Cause.** A store is preallocated, and that module's two sites take 4 GiB. Each of eight workers that got one of its tests started its own pair. Also, pytest keeps each test's
directory until three runs later, and about 9 GB of etcd data, guest images and stores accumulated there.

**Fix.** The module's tests form one group, so one worker runs them. A hook removes each test's and each module's directories. No workload or limit has changed.

A first version removed every directory that appeared during a test. It deleted the sites, because one test requests that module's fixture while it runs.
A second used a module's fixture, which pytest 7.2 finished before the shared cluster whenever the last test did not use that cluster.

**Test.** None. [Building and testing](../docs/internals/testing.md) states the measured need.
