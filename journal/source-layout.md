# Source layout

## Problem

At 80,000 lines, five directories had 48 to 82 files each, and a listing no longer showed which file
could call which. An independent review, by reading only, also found one upward include (`simio` to
`catalog`) and 14 pieces of logic that existed more than once.

## Decision

Each of the five became two to six layers, taken from the existing include graph, so no logic had to
change. `tools/check_layers.py` fails the lint stage on a cycle between directories. Its first run
caught one: two new gateway files had been left above the layer that used them.

Copies were merged where they could disagree:

| Logic | Copies | How they differed |
| --- | --- | --- |
| Replacing a file atomically | 4 | One did not sync, and one set the owner |
| Parsing `HOST:PORT` | 4 | Two accepted different ports |
| Splitting `VOLUME@SNAPSHOT` | 5 | Not yet, but authorization and opening must agree |
| Parsing a size or duration option | 8 | The same mistake exited with 1 or 2 |
| A client's credential, loop and runtime | 3 | Not yet |
| The membership version of a generation | 4 | Not yet, but deleting a copy depends on it |

The same review found [bugs](bugs.md#found-by-reading) that no simulator seed had. They
were nearly all in recovery and administration, where a command reported success wrongly. It found
none in the write and read paths.

## What failed

Moving each test with the file of the same name broke the link. Tests of one layer that use the
directory's fixture need all its layers, so they stay at the top.

## Left

- `client/deadline_queue` is a second timer mechanism, with no recorded gain over `Timer`.
- The conversion of `proto::Member` stands in six files, exponential backoff in four, the quantiles of a
  histogram's difference in two, and name rules in three, with limits of 64 and 128 characters.
- `manager/tasks/listing`, `backup_requests` and `registry/failure_detector` each have two jobs.
- The gateway reads systemd's `LISTEN_PID` by hand, and the CLI calls a private UTF-8 check of Protobuf.
- `wait_for_all_copies`, `pacing_mode` and `pacing_rate` are settings that only benchmarks use. They stay,
  because they show that the benchmarks can fail.
