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
extend that. A gateway with TCP clients saves its state every 15 s.
In a new network namespace every old socket looked closed, so the id includes the namespace's cookie (`TcpSocketStateTest`).

## After a long outage

An independent tester (a model) stopped a gateway for 62 s. Its client reconnected, wrote and ended, and `volume detach` was still refused. That is a cost of this fix, and stays.
Once the kernel has discarded the old socket, "A reconnects" and "A is idle, and B on its host writes" give the gateway the same input: NBD has no client identity, and
A's half-closed socket sends nothing. One of the two must get the wrong answer, and a refusal that `--force` overrides is the harmless one.

| Other option | Verdict |
| --- | --- |
| `TCP_LINGER2` of 120 s, the kernel's maximum | Not built. It only moves the threshold from 45 to 105 s. |
| Probe the client's old port from the listener's | Not built. The gateway would connect to its clients, and a firewall's reset would look like a close. |

## A client between two attempts

**How it showed.** QEMU had a write waiting during an outage of 8 s. After the restart, libnbd on the same host wrote and ended. An unforced detach succeeded,
although QEMU was to reconnect 6 s later.

**Cause.** A close was taken as proof that the next writer is that client. QEMU 7.2 does connect at once, but after a failure it waits: its attempts came
at 0, 1, 3, 7, 15, 31, 47 and 63 s.

**Fix.** If the gateway sees a close while the client's host has no new connection, the entry stays for 20 s, even if a writer replaces it. The gateway
looks before it accepts any client. `ExportUser.is_replaced` keeps such an entry across a restart, which repeats the 20 s.

**What cannot be fixed.** Take "A closes, reconnects, writes and ends" and "A closes, B writes and ends, and A reconnects at time T". The gateway has the same
input until T, so it must refuse a detach in both or in neither. Only a bound on T ends that refusal, and a client that is stopped or cut off has none below its
`reconnect-delay`. Covering it means `--force` for a day after each reload with a TCP client. The fix covers every T that a running QEMU with a working network has.

**Test.** `test_retrying_qemu_stays_a_user_after_another_tcp_client_has_written` and `TcpUserTest`.

**Cost.** If a client has reconnected after an outage and ended, an unforced detach is refused until 20 s after the gateway's start.

## A writer long before or after the close

**How it showed.** Any writer of the host replaced a user that had closed its socket, also a day later, or one that had been connected all along. So the stopped client above lost its
protection to a tool that ran at any time.

**Fix.** A client reconnects with its close, or at an attempt at most 16 s later. A connection now counts only if it began within 20 s of the close's discovery. The first version
also required the close to come first. A reading of `test_tcp_client_that_reads_between_reloads_counts_once` refuted that: libnbd's users can open the new handle before they drop the old one.

**Cost.** A client that is cut off for over 20 s after its close, and then reconnects, counts for 24 h. So does one that ends instead of reconnecting, as before.

**What remains.** "A closes, reconnects at once, writes and ends" is every normal reconnection. "A closes and is stopped, and B connects at once, writes and ends" gives the gateway the same bytes at
the same times, if both run one program with the host's certificate. A gateway that refuses the second detach therefore refuses the first, for a day after each restart or reload. Operators would then always pass
`--force`, which protects no client. `TcpUserTest.StoppedClientOutlastsAWriterThatConnectsDuringItsRetries` is the expected failure.

**Test.** `ClientThatMissesItsRetriesOutlastsAnotherWriterOfItsHost` passes. `WriterReplacesOnlyAUserThatHasClosedItsConnection` had asserted the opposite for a writer an hour after the close, and now writes at once.
