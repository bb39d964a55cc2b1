# A client was answered before any copy of the ledger had it

**Found by** independent testers (models) of the fix in [bug-former-clients.md](bug-former-clients.md).

**Symptom.**

1. A client connected while no manager ran and the state file was unwritable, and the gateway crashed. On a later attachment, that
   client's old write replaced newer data.
2. A gateway in a container restarted without its state file. On every later attachment it refused all new processes.
3. Under a leader of 0.2.0, only the deletion of the state file made a gateway forget a TCP client.

**Cause.** The gateway saved its ledger after the handshake. And a successor without a state file could not know whether the manager's copy
was complete, so it presumed a client of each attachment. It told new processes from that one by their start time, which a process
outside its PID namespace does not show.

**Fix.** One invariant: a client gets the last reply of its handshake only once a copy that a successor will find has its record.

The ledger has a third copy, beside the NBD socket. Clients outside a container reach the socket through a directory that outlasts the
container, and a reboot that empties `/run` ends them too. So that file needs no flush, and a successor that finds it presumes nothing.
The manager confirms its own copy when a client waits, so a full file system alone stops nobody.

The invariant showed two more gaps, which are closed:

- A process that never reached a manager could raise the files' sequence above that of the manager's copy, which a successor then ignored.
  The files now keep the sequence from which that copy is still unmerged.
- Release 0.2.0 leaves the client file as it is. So a successor presumes clients again unless the manager has a copy, and has seen neither
  such a gateway nor such a leader since. The first version checked only for the gateway, and an independent tester (a model) got a fenced
  QEMU admitted after a rollback under a leader of 0.2.0.

An independent tester (a model) then showed that a guest which had started on a full file system stalled at the gateway's next restart without
a manager. The client file is now overwritten in allocated space and exchanged with a spare, and the packaged unit keeps it in `/run`. If it
is unwritable all the same, the stall is inherent: the successor cannot tell that guest from a client that nothing has recorded.

`gateway forget-clients` reaches the gateway through its Unix socket. The request cannot pass through a manager of 0.2.0, which copies
only the fields that it knows. Ignoring the record under such a leader would admit the former client.

Designs that were not built:

- Holding only the first write. A client whose handshake has succeeded repeats that write at any later time.
- A synchronous marker instead of the wait. A frozen file system would stop the event loop, and so every volume.
- Ordering processes by pidfs inode. The numbers do not rise with time, and Linux 6.1 has none.

If both files are lost, a gateway that was cut off from the manager has either admitted a process or not, and the successor has the
same input in both cases. It must then refuse every process whose start time it cannot read.

**Test.** `tests/e2e/test_client_records.py`, `ClientRecoveryTest`, and `FormerClientTest.NewClientWaitsUntilTheStateFileOrTheCatalogHasIt`.

**Cost.** A new client's handshake waits for one file write, over TCP for a save of the state file, and with unwritable files for the
manager, about 250 ms. With unwritable files and no manager, only clients that a file already has can connect.
