# Over TLS, `DISC` dropped requests and replies

**Found by** an independent tester (a model) of gateways.

**Symptom.** Writes before `DISC` were not executed if the connection had reached a limit, and the end of a large read's
reply was lost.

**Cause.** A resumed TLS stream resumed its socket before it had decrypted its backlog, so the end of the stream
overtook the requests. And the server closed with the client's `close_notify` unread, for which the kernel resets the
connection and discards unsent bytes.

**Fix.** The socket stays paused until the backlog is empty. After the last reply, the server reads until the client
closes, for at most 1 s.

**Test.** `tests/e2e/test_tls_disconnect.py`.

**Cost.** A TCP client that sends nothing after `DISC` sees the close 1 s later.
