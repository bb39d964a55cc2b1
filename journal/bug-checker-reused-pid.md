# The history checker reported false violations after the reuse of a gateway's pid

**Found by** an independent tester (a model) of power losses. It is a bug of the fault suite, not of the product.

**How it showed.** `faults.power_losses --count 100 --seed 1 --damage-blocks` reported 18,944 violations. With a
`pid_max` of 32768, one pid had returned after 136 s.

**Cause.** `find_fence_times` identified a gateway process by its pid, so the later process counted as fenced. Two
successive processes with one pid would also have hidden a late write of the first.

**Fix.** Each request also records the modification time of the gateway's socket file, which every start creates anew.
The process's start time in `/proc` was rejected: after a reload, the socket's credentials can name a process that has exited.

**Test.** Two cases of `test_checker_separates_violation_from_legal_history`, one for each direction. No rule of the
checker has changed.
