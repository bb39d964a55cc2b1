# A reload gave a volume to a successor that had exited

**Found by** `test_kill_at_each_step_loses_no_write`, on a busy machine.

**How it showed.** One client never saw the end of its connection. The test's relay still held the socket, in a `Transfer` that
followed the successor's death.

**Cause.** The predecessor could read a `Ready` after its sender's exit, and before the end of the channel. It then gave up
another unit, whose clients had to reconnect for nothing.

**Fix.** It checks the successor's process before each `Transfer`, as it did before `Finish`.

**Test.** That test, which failed only if the predecessor won this race.

**Cost and limits.** One `poll` call for each unit.
