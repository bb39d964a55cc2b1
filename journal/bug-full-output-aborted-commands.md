# Commands aborted if their output was on a full disk

## Who found it

An independent tester (a model) of the command line.

## How it showed

`status --json > /dev/full`, and any failing command with a full standard error, died of SIGABRT.

## Cause

`fmt::print` throws when a write fails, and nothing caught that.

## Fix

The command line turns the exception into an I/O error, and reports errors without throwing.

## Test

`test_full_output_stream_is_a_failure`.

## Cost

None.
