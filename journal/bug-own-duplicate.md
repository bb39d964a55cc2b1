# A daemon reported itself as a duplicate

Found by the simulator, once it checked every cause in `status`: in 4 of 800 seeds with `tail_rot`.

For ten minutes after a restart, `status` said that a second process with the daemon's identity had been refused.

## Cause

A starting daemon asks five relays whether its identity runs, and waits only 100 ms for a silent one. That relay
received the query after the daemon had announced itself, and forwarded it to the daemon.

A manager had a similar mistake (seed 308): it took the delayed first write of its killed predecessor for a duplicate's.

## First fix, which was incomplete

A daemon did not record a query that had its own host and process id, and a manager named only a process with a higher start count.
Both excluded particular delayed messages, and two others remained:

- The delayed query of a killed node or gateway counted as a duplicate's, in about one of 10,000 seeds.
- Seed 31029082 at b3a46cb7 named a manager that had restarted many times. By reading, the late write of one predecessor can lower the
  stored start count, so that a later write of another exceeds the running process's. The seed no longer reaches that state, and was not traced.

## Fix

One message shows that its sender was alive at some earlier time. Only a round trip shows that two processes were alive together.

- A node or gateway that is told `RUNNING` repeats its query with `is_refused`, until that is answered or for one second, and then exits. The
  running process records only such a query.
- A manager's record has the random id of the last other process whose record it has read. A manager names only the writer of a record with its own id.

The rules of refusal are unchanged: they already needed a round trip.

The manager also names a registering process whose connection stays open for 2 s while the holder is heard. That is no round trip. A dead
process's registration would have to arrive after its successor's, and the reset of its connection 2 s later still, so it was left.

## Test

`KilledPredecessorTest` and `ControlHostTest.DelayedWriteOfADeadPredecessorNamesNoDuplicate` failed before. `ClonedDaemonTest` checks that real
duplicates are named. The simulator now fails a seed without clones in which `status` names a duplicate of any role.

## Cost

A refused daemon exits one round trip later. A duplicate that runs release 0.2.1 sends no proof, so it is refused, but `status` may not name it.
