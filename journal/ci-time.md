# The time and space of a CI run

**Problem.** A full run took 40 to 55 minutes and 40 GB on 32 cores. The targets were 25 minutes and 25 GB for a typical merge, with no less coverage.
A cold run was estimated at 1,000 core-minutes, of which clang-tidy had 390, so scheduling alone could not reach that.

| Change | Measurement |
| --- | --- |
| Debian's clang-tidy 22 instead of 16 | 8 CPU-seconds for a file, in a sample of 36. Version 16 took 24 in an earlier sample of ten. |
| Cache its clean results by the command, the configuration and the contents of all includes | `clang-scan-deps` lists those. Hashing preprocessed source would ignore `NOLINT` comments. |
| Cache Spin's reports by the generated verifier | Three searches took 0.2 s instead of 3.3. |
| Build one previous release instead of two, and keep it outside the checkout | About 100 core-minutes for each |
| Three lanes, with builds and linters at the lowest priority | The system tests need only 113 core-minutes without the models, but 11,700 s of workers on a busy machine. They mostly wait. |
| 16 test workers instead of 8, and default stores of 128 MiB instead of 256 | No test needed the larger default. The fault tests keep their sizes. |
| ccache's `base_dir` for the release preset | Another checkout can use its objects. The presets with precompiled headers do not have it. |

Ten checks that only version 22 has are off, because they flagged correct code. Its other new checks are on.

## Result

No run was timed whole on an idle machine. These stages ran beside each other and beside other builds, with partly filled caches.

| Stage | Seconds |
| --- | --- |
| `system` | 903; 915 |
| `release` | 557, and 209 with a full cache |
| `lint` | 845 at the lowest priority, and 45 with a full cache |
| `asan` | 1,553, with 12 test jobs. A shard of the simulator's scenarios takes about nine minutes. |
| `tsan` | 449, after two minutes of its build |
| `fuzz` | 774, at the lowest priority |

The disk's use rose by 30 GB at its peak, with other builds. **Both targets are therefore probably missed.** The sanitizers' lane is the longest, since its three stages run in
sequence. More shards of the scenarios, started first, and a lane for `tsan` and `fuzz` are untried.

## Wrong guesses

- Starting every test of over 30 s first put 14 large clusters on the disk at once, which took 32 GB. Only the six longest start first now.
- A module's shared cluster was started in each worker, with 2.2 GB. Its users now form one group.
- Clang's precompiled headers hid five errors that GCC reported later. Only the release build finds a missing include or an incomplete type.

## A seed that replayed in two ways

`NodePool` moved its links into a B-tree, so that they would close in the order of their ids. But a B-tree of several nodes destroys its values in an order that depends on
its shape, and so on the hash order of the insertions. Shards gave a small cluster enough ids for that. Printing a backtrace for each scheduled event of two runs found it at once,
where printing each message had shown only a later ping.
