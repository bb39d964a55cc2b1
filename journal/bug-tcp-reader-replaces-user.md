# Any TCP connection counted as the reconnection of an idle client

**Found by** an independent tester (a model) of the fixes to reloads.

**How it showed.** After a gateway's restart, a tool read the export over TCP and ended. An unforced detach then ended the idle
client's attachment.

**Cause.** A TCP connection removed every awaited TCP user of its export.

**Fix.** It replaces one awaited user, with the same address, at its first mutation. The handshake identifies no process, so a
reconnection that only reads cannot be told from a tool, and the gateway takes the safe side. Never counting a reconnection
would make each detach need `--force` for a day after a reload.

**Test.** `ExportUsersTest.RemoteUserOutlastsAReaderAndAWriterOfAnotherHost` and
`test_idle_tcp_client_stays_a_user_after_another_has_connected`. `test_idle_tcp_client_stays_a_user_after_a_reload` had expected
the bug.

**Cost and limits.** A TCP client that has not written since the restart, such as a snapshot's reader, counts for 24 h.
[A second writer on the same host](bug-tcp-writer-replaces-user.md) needed another fix.
