# A read of a lost block could wait for minutes

Found by the simulator: in 1 of 2,000 seeds with `tail_rot`, such a read took over 60 s, and often 15 s.

## Cause

A read fails once all three members have called the block corrupt for 3 s. That is about sixty rounds, and one in which
any answer was late restarted the time.

## Fix

The time restarts only if a member says that it is incomplete, or after 1.5 s without a round of three such answers.
The last round must still have all three.

## Test

`LostBlockReadTest`, which pauses one member once a second.

## Cost

None.
