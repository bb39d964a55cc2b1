# Before finalization, a delayed command ended a newer attachment

**Found by** the simulator (seed 5008167), and a code review for the other cases.

**Cause.** The order check needs a clock from the client, and a stamp from the manager that ran each later command.
Release 0.1.0 has neither. The cluster version itself does not matter.

| Case | Fix |
| --- | --- |
| A command of 0.1.0, under a newer leader | That client sends its request only after the connection's first keep-alive. The leader reads the clock at that moment, and gives it to the request. |
| A request that 0.1.0 has received is repeated to any leader | It has no clock, and would get a new one. A destructive request is not repeated. |
| A leader of 0.1.0 attaches the volume again between two attempts under newer leaders | It leaves no stamp. Each leader of 0.2.1 copies an `order_epoch` from its predecessor's leader record, and an older one drops it. At cluster version 1, a destructive request is repeated only within one epoch. |

**What cannot be fixed.** A leader of 0.1.0 runs each well-formed request when it arrives. Its detach has only names and `force`,
and the first attempt of its deletion compares nothing but names. So the bytes of a request that is valid when it is sent are also
valid later, whatever a client puts in them. The only safe client sends none, which would prevent the recovery from a dead
hypervisor during an upgrade. Upgrading the managers first, as the manual says, ends the exposure. A command of 0.1.0 that is still
running and reconnects is ordered from its new connection. It overlaps the later command, and the manager cannot tell it from a new one
unless it has seen the first attempt.

**Tests.** `UnfinalizedRequestTest`, and `tests/e2e/test_delayed_commands.py` with the released binary.

**Cost.** At cluster version 1, a destructive command that is in flight while the leadership passes to or from an older release fails with
`UNAVAILABLE`. So does one that loses its connection to a leader of 0.1.0.
