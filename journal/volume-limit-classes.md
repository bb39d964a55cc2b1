# A volume's limit and its log

## Problem

Under `volume limit --bandwidth 100MiB`, a scan of 1 MiB at depth 16 delayed each append to the same volume's log by 160 ms. Requests
waited for the limit in one FIFO queue, before they were sorted into flows. The manual recommends that limit for noisy volumes.

## Options

| Option | Verdict |
| --- | --- |
| Let appends pass the queue | Not enough. One request of 1 MiB leaves a debt of 10 ms, and one of 32 MiB a debt of 320 ms. |
| Let appends ignore the debt | A sequential writer at depth 1 is an append too, and would have no limit. |
| Charge each piece when it starts | Not built. The windows would take the limit's wait for congestion, and a flow would need a share anyway. |
| **Four classes, each with a guaranteed fifth** | Chosen |

As in Linux's HTB, a request is admitted if either the volume's bucket or its class's has no debt, and is charged to both. The shares
add up to four fifths, so the volume's debt is always repaid. A class owes only for its last request. Otherwise a scan that had run
alone for an hour would have no guarantee for the next four.

When the volume's bucket is ready, the class with the earliest own time goes first. That favors small requests, as the flows do.
A write waits for an overlapping earlier one in the other class.

## Cost

Each class can be one request ahead of the limit, where the whole volume could be before. A volume without a limit skips the throttle.
