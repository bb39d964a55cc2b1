# Idle connections kept new clients out of the API

**Found by** an independent tester (a model) of the limits.

**How it showed.** A peer without a credential held 1,200 TCP connections. A client with a valid one got UNAVAILABLE.

**Cause.** At its limit, the daemon closed the new connection.

**Fix.** With TLS it shuts down the oldest connection that has made no authenticated call. gRPC owns the descriptors, so
the socket's inode is compared first.

**Test.** `test_idle_connections_do_not_keep_a_client_out_of_the_api`.

**Cost and limits.** A client must make its first call before about 1,000 newer connections arrive. Up to 2,200
descriptors are open for a moment.
