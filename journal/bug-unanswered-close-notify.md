# A TLS listener did not answer `close_notify`

**Found by** an independent tester (a model) of client environments.

**How it showed.** A client that shut TLS down right after `NBD_CMD_DISC` saw an unexpected end of the stream.

**Cause.** The peer's alert closed the stream at once, and only an open stream sent its own.

**Fix.** The stream answers the alert before it closes.

**Test.** `test_nbd_listener_answers_close_notify_after_a_disconnect`.

**Cost and limits.** None.
