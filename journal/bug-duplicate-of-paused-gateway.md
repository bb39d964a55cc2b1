# A duplicate replaced a paused gateway

**Found by** an independent tester (a model) of gateways.

**Symptom.** A second process with a paused gateway's name took its volumes, and the original's clients got `EIO`.

**Cause.** The manager took two seconds of silence for a crash.

**Fix, in part.** A kernel closes the connections of a process that ends. So the original is alive if its connection
stays open for 2 s while a process with the same boot id and another socket path registers. The manager refuses that one.

A paused machine cannot be told from a crashed one, whose successor must start. A paused process on another machine could
be, by the acknowledgements of its kernel (`TCP_INFO`). That was not built: a proxy acknowledges too, and would then
keep a crashed gateway's successor out. A container with the same socket path looks like a restart whose predecessor's close was lost in a
partition, or is held by a proxy. Without a manager, the nodes see only silence. In each case a refusal would block a crashed gateway's
successor, which is the far more common event.

**A failed attempt.** A prototype refused every starting process while the original's connection stayed open. The cases `other_machine` and `same_socket_path` then passed, and `no_manager`
did not. In a control run, a relay withheld a killed gateway's close, and its successor connected directly. That successor serves after 0.12 s. With the prototype, it was refused at each of 21 starts
in 45 s. After a host's power loss, it would be refused until the old connection has failed. The prototype was reverted.

**Test.** `tests/e2e/test_paused_gateway.py`. `tests/known_issues/test_duplicate_gateways.py` has the open cases.

**Cost.** None.
