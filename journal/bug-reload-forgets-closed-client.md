# After a reload, an unforced detach ended a running TCP client

**Found by** an independent tester (a model) of the gateway.

**How it showed.** An idle QEMU used NBD over TCP, and reconnects only at its next request. After a reload, `volume detach` and
`snapshot delete` succeeded without `--force`.

**Cause.** `Finish` listed only the users that the predecessor awaited from an earlier process. The successor dropped the state
file's others, also those whose connection the reload had closed.

**Fix.** Each connection that a reload removes, moved or closed, becomes an awaited user in the predecessor, and so is in
`Finish`. In the successor, a moved connection replaces only its own entry. A `Finish` of release 0.3.0 omits the closed
connections, so the successor then keeps all users, as after a restart. A local client no longer counts as a TCP client's
reconnection, or any `nbdinfo` would have had the same effect.

**Test.** `test_idle_tcp_client_stays_a_user_after_a_reload` and `ExportUsersTest`.

**Cost and limits.** A client that disconnects during the reload, from an export that has another connection, stays a user until
it exits. If a TCP client never returns, a detach needs `--force` for 24 h. A successor of release 0.3.0 still forgets a TCP
client if a local connection to the same export moves.
