# A killed daemon's socket kept listening

**Found by** `test_kill_at_each_step_loses_no_write`, which failed once at a load average above 100.

**How it showed.** The restart of a killed gateway failed, because its socket was still in use after 5 s.

**Cause.** The listener's poll operation held a reference to the socket, and a kernel worker frees a dead process's ring only after the exit. On a quiet machine, a killed
gateway's socket accepted connections for 5 to 10 ms after `waitpid` had returned, in 5 of 5 runs. That worker's delay has no bound. The 5 s were not reproduced.

**Fix.** The ring polls an epoll instance that contains the socket. Epoll holds no reference, so the exit itself closes the socket. A longer timeout would only have made the failure rarer.

**Test.** `UringTest.ListenerEndsWithItsKilledProcess`.

**Cost and limits.** One more file descriptor for each listener. Accepted connections still end with the ring, and so does the lock of a device with I/O in flight, which must outlast that I/O.
