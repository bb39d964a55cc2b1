# After a failed reload, an unforced detach ended a running QEMU

**Found by** an independent tester (a model) of the gateway.

**How it showed.** The successor died after it had taken an idle QEMU's connection. `volume detach` then succeeded without
`--force`.

**Cause.** The predecessor forgot a user when it transferred the connection.

**Fix.** It awaits that user, as it does [a closed connection's](bug-reload-forgets-closed-client.md).

**Test.** `test_idle_clients_stay_users_after_a_failed_reload`.

**Cost and limits.** None.
