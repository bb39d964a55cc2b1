# A daemon at its thread limit exited or stalled

## How it showed

With `RLIMIT_NPROC` lowered to 1, a gateway exited when a client connected. A write of 1 MiB never ended,
and nothing was logged.

## Cause

Five paths needed a new thread while the daemon served:

| Path | Effect | Now |
| --- | --- | --- |
| A save of a state file | Uncaught `std::system_error` | The file keeps one thread from the start. |
| A TLS handshake | The same | All three workers start with the network. |
| A DNS lookup | The same | The lookup fails with its cause, and the previous addresses stay in use. |
| A socket copy above 128 KiB | io_uring returned `ECANCELED`. A receive was resubmitted forever, and a send closed the connection. | The loop copies for 10 s, and logs a warning. |
| A device operation that needs a worker | `ECANCELED` became an I/O error of the store. | The loop makes the system calls for 10 s, and logs a warning. |

## Options

A lookup cannot be cancelled, so a fixed pool would let one silent name delay the others. A state file
could be saved on the loop instead, but its `fsync` would delay every volume. Retrying a cancelled device
operation keeps the loop responsive, but never ends while the limit holds. With blocking calls the node
is slow and still serves, and a hung device makes it down.

A process that lacks threads at its start still exits. Only Linux 7.3 was tested.

## Test

`ThreadLimitTest` and `LargeTransferTest` in `src/uring`.

## Cost

Up to two more idle TLS threads, and one for each state file.
