# Former clients that the ledger missed

**Found by** two independent testers (models) of the fix in [bug-former-clients.md](bug-former-clients.md).

**Symptom.** A QEMU of an ended attachment still reached a later one, and its old write replaced newer data. Unforced
commands also took exports from live clients, and 32,768 records refused every TCP client.

| Case | Cause | Fix |
| --- | --- | --- |
| The state file is lost, and no manager ran when the client connected | Both copies lack it | The catalog knows which attachments the gateway had, and keeps an ended one until the gateway has reported after it. A gateway without a file presumes a client of each. That client has started before the gateway, so a new QEMU needs no confirmation. |
| The client is outside the gateway's PID namespace, or the gateway changes its namespace | It was known by a pid | The inode of `SO_PEERPIDFD` identifies a process in every namespace. Without one, a pid of another namespace stands for any older process. |
| A pid is reused while the gateway is down | The new process was refused | A record has the process's start time. |
| Another TCP client writes | It was taken for the reconnection | Only a client with the same IP address is. |
| A QEMU opens a second, read-only node of the export | It was taken for the reconnection of the first | Only a write is. A process that only reads and closes is no user, but stays recorded. |
| One process cannot save, and the next cannot reach a manager | The first one's copy had the higher sequence, and replaced the file's | A copy removes only the records of a file that the same process has written. |
| Two containers have the same socket path | The other gateway's copy replaced this one's | It only adds records. |
| The manager fails over while the gateway is silent | The catalog got the copy only when a connection closed | It gets each change within 250 ms. A snapshot's detach waits for the first report, as its deletion does. |
| The copy exceeds 256 KiB, or the ledger its limit | Each ended snapshot had a record | They shrink to a hash of 4 bytes. Beyond that the catalog stores the ended exports first, and `status` warns. |
| A client without a pid waits for a restarted gateway | It did not count as a user | It counts for 24 hours, or until it has a successor. Without that bound, one interrupted backup would block a retention for good. |
| A QEMU keeps a second, read-only node open | An open connection exempted its process | Not if that has lost another connection. |

A third tester found two needless refusals. A client that had reconnected and closed became a user again at the next restart,
which is fixed. And a process outside the PID namespace has no start time, so a lost state file refuses every new one until a reboot.
Comparing its pidfd's inode with the gateway's failed: the numbers do not rise with time on Linux 7.3, and the system test admitted a former client.
[bug-unsaved-client.md](bug-unsaved-client.md) has the fix.

**What cannot be fixed.** NBD gives a server only the export's name and the peer's address. In each pair below, the
gateway and the manager receive the same input and have the same stored state. Yet the last client must be refused in
the first execution, and admitted in the second, which is ordinary use.

- A forking proxy reconnects for a former QEMU. Or: that QEMU has exited, and a new one starts. Each shows a process that
  ends, and then a new process.
- A TCP client is paused, a second one at its address writes and sends `DISC`, and the first wakes after a new attach.
  Or: the first reconnects, writes, sends `DISC`, and is started again after the attach.
  The same holds for two clients in one process.

Only a name that is unique to each attachment separates them, and that breaks every `export=NAME`.

A fourth tester's load generator met the other side of this. Its one process was connected at a gateway's crash, closed its client
without another write, and was refused after a forced detach, a revert and an attach. To the gateway that process is an idle QEMU,
which reconnects only for its next request, or one with a second, read-only node. So the refusal stays. A real power loss ends the
process, and its record with the boot id.

A fifth tester showed the same for a TCP guest that reconnects, only reads, and sends `DISC`. It no longer counts as a user, and a refused
command changes no other volume. The next attach on that gateway still needs `--forget-clients`: the input equals that of an idle guest beside
a `qemu-img info` on its host. Ending the record of a client that has never written was rejected, because that guest may write later.

**Clients that nothing has recorded.** No fix has been tried for these. The gateway has the same input as for a new client, so each
would need a confirmation, or a wait, also where no former client exists.

| Case | Expected failure |
| --- | --- |
| Its attachment ended under a gateway of 0.2.0. Or it connected while the files were unwritable and a manager of 0.2.0 led. | `tests/known_issues/test_unrecorded_clients.py` |
| It connected without a manager, and both files are lost. It reads a snapshot, or the gateway was removed before a manager failover. | `UnrecognizedClientTest` |

**Test.** `ClientRecoveryTest`, `ClientCopyTest`, `EndedClientLimitTest`, the last nine of `FormerClientTest`, and
`tests/e2e/test_reconnecting_clients.py`.
`UnrecognizedClientTest` and `tests/known_issues/test_proxied_client.py` have the cases that cannot be fixed as expected failures.

**Cost.** Two catalog writes for each detach or migration, and up to four a second for a gateway whose clients change.
A TCP client that was replaced from another address without `DISC` needs `--forget-clients` at the next attach.
