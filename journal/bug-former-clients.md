# A reconnecting client reached a later attachment or snapshot

**Found by** an independent tester (a model) of gateways.

**Symptom.** A QEMU with `reconnect-delay` had an unanswered write when its gateway crashed. The volume moved, was
written, and returned to that gateway, or was deleted and created again. QEMU then reconnected, and its old write
replaced newer data. A reader likewise continued with another snapshot of the same name.

**Cause.** The NBD handshake carries only a name, and a gateway kept nothing about the clients of its earlier processes.

**Fix.** `ClientLedger` records each client that completes a handshake, with its attachment or snapshot, until it ends.
A later handshake of that client for the same name and another object is refused. The process id from `SO_PEERCRED`
identifies a client on the Unix socket. One without an id stands for all such clients, and `--forget-clients` removes
its record. The state file holds the ledger, which covers the volume's deletion, `gateway fence --remove` and a restored
catalog. The manager holds a copy, which covers a lost or unwritable file.

Designs that were considered and not built:

- A timeout after the gateway's start. An idle QEMU reconnects only for its next request, and a paused one later still.
- A catalog record for each forced detach. It needs a confirmation after every hypervisor failure, and misses an
  unforced detach under an idle guest after a restart.
- A count of connections. Any tool that inspects the export after a restart would pass for the guest.
- A name that is unique to each attachment. It is complete, but breaks every `export=NAME`.
- A handshake that waits for the state file. It would close a window of milliseconds that also needs the manager to be
  absent, and make each open depend on the local disk.

The first version checked a process with `kill(pid, 0)`, and so took a killed, unreaped QEMU for a user of its volume.

A second tester (a model) then found six more faults, which are fixed too:

- A process's second open erased the record of its connection to an ended attachment.
- The loss of one TCP connection went unrecorded while another was open.
- A source that restarted with the grant of a forced abort did not notice the destination's writes. A record now follows
  its gateway's renewals, and an opening ends the clients whose grant is below one that it finds in a group.
- A manager of 0.2.0 cannot have a presumed client forgotten, so a gateway ignores those under one, and the option fails.
- The manager enforced its copy after the gateway's rollback, and refused every attach.
- After a rollback and another upgrade, the gateway discarded the manager's copy. It now merges it.

The same tester filled the ledger with TCP readers of deleted snapshots, and its limit then refused guests on the Unix
socket too. It now refuses only clients without a process id. Their records still need the operator, because any
expiry would let a paused reader continue with another snapshot.

**Test.** `FormerClientTest` and `tests/e2e/test_reconnecting_clients.py`.

**Cost.** A save of the state file for each client's first open and last close. A process that legitimately opens a
later attachment after a gateway crash, and a TCP client that ended without `DISC`, need the confirmation.
docs/internals/attachments.md lists the clients that remain unrecognized.
