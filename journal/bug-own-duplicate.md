# A daemon reported itself as a duplicate

Found by the simulator, once it checked every cause in `status`: in 4 of 800 seeds with `tail_rot`.

For ten minutes after a restart, `status` said that a second process with the daemon's identity had been refused.

## Cause

A starting daemon asks five relays whether its identity runs, and waits only 100 ms for a silent one. That relay
received the query after the daemon had announced itself, and forwarded it to the daemon.

A manager had a similar mistake (seed 308): it took the delayed first write of its killed predecessor for a duplicate's.

## Fix

A daemon does not record a query that has its own host and process id. It still answers it, so a cloned machine on
which both are equal is refused, although `status` does not name it.

A manager names only a process with a higher start count, which has read its record. One that started at the same time
still exits, and is named at its next start.

## Test

The simulator fails a seed in which `status` names a daemon as its own duplicate, or invents that of a manager.

The delayed query of a killed node or gateway still counts as a duplicate's, in about one of 10,000 seeds (`KilledPredecessorTest`). The
successor cannot tell it from that of a duplicate which has exited.

## Cost

None.
