# A TCP writer counted as the reconnection of an idle client on its host

**Found by** the author of the [earlier fix](bug-tcp-reader-replaces-user.md), and an independent tester (a model) of it.

**How it showed.** After a gateway's restart, a second client with the idle client's address wrote and ended. An unforced detach then succeeded.
In the other direction, a client that only read between two reloads counted twice.

**Cause.** The address was the only evidence of a reconnection. The state file listed both a reader's connection and the entry that it might replace.

**Fix.** An idle client still holds its old socket, and one that reconnects closes it. The kernel keeps the gateway's end in `FIN_WAIT2` for 60 s, also after
a crash. So the state file has each connection's addresses, and a time at which it was open, which is refreshed every 15 s. The next process asks `sock_diag`.
An entry can be replaced only if its socket was closed or gone within 60 s of that time. A reader and the entry that it could replace are saved as one.

| Other option | Verdict |
| --- | --- |
| Never count a reconnection | Safe, but each detach would need `--force` for a day after a reload. |
| Compare certificates | The clients of one host usually share one. |

**Test.** `TcpUserTest`, `test_idle_tcp_client_stays_a_user_after_a_reload`, which had expected the bug, and
`test_tcp_client_that_reads_between_reloads_counts_once`.

**Cost and limits.** A client that notices the close only after 45 to 60 s, or after a reboot of the gateway's host, counts for 24 h. Further restarts no longer
extend that. A gateway with TCP clients saves its state every 15 s. A client that has closed its socket and has not reconnected is still indistinguishable from one that has.
In a new network namespace every old socket looked closed, so the id includes the namespace's cookie (`TcpSocketStateTest`).

## After a long outage

An independent tester (a model) stopped a gateway for 62 s. Its client reconnected, wrote and ended, and `volume detach` was still refused. That is a cost of this fix, and stays.
Once the kernel has discarded the old socket, "A reconnects" and "A is idle, and B on its host writes" give the gateway the same input: NBD has no client identity, and
A's half-closed socket sends nothing. One of the two must get the wrong answer, and a refusal that `--force` overrides is the harmless one.
