# Linux's NBD driver

`nbd-client` 3.24 offers only TLS 1.2, which the NBD specification requires of servers. The NBD listener now
accepts it, with ECDHE and AEAD ciphers, and without tickets or renegotiation.

With `-connections 2`, a stall of 60 s failed the device for good. In `nbd_xmit_timeout` the driver waits only
if it has one connection and no timeout. With more, it closes one connection every 30 s and resends the
request on the next. That resend is also the one case that the server's [ordering of
reconnections](nbd-reconnection.md) does not cover.

| Option | Verdict |
| --- | --- |
| Document a large `-timeout` | The default stays unsafe. |
| Answer before 30 s | The only possible answer is an error, which a guest file system does not survive. |
| Offer no multi-conn to this client | Chosen. The driver then refuses a second connection at the start. |

The driver is recognized by its lack of structured replies. QEMU and libnbd negotiate them by default.

`TCP_USER_TIMEOUT` also ends a connection whose live peer has a zero window, so it dropped a paused client.
Only connecting sockets have it now. An accepted one has keep-alive probes, which end it 30 s after an idle peer
has vanished. With unsent data that takes the kernel's retransmission timeout, about 15 minutes.

## Resends

The server [cannot recognize](bug-write-after-resend.md) a resend while the old connection stays open. If the driver could lose a write that
way, a volume would have to allow only one writing connection. In `drivers/block/nbd.c` of Linux 6.1.197:

- `nbd_start_device` refuses several connections unless the server offers multi-conn.
- `nbd_xmit_timeout` shuts the socket down before it requeues the request.
- `nbd_reconnect_socket` replaces only a socket that has been shut down. So a resend is always on a new connection, after the old one's close.

In a guest, on the gateway's Unix socket, `-connections 2` was refused. With `-timeout 5 -persist` and paused nodes, 1 MiB of writes failed. A second device,
already connected, then wrote newer data, which stayed when the nodes resumed (`test_timed_out_write_never_replaces_a_later_one`). That run showed no
successful resend, so the third point is from the source only.

| Option | Verdict |
| --- | --- |
| One writing connection for each volume | It ends multi-conn for `nbdcopy`, and protects no known client. |
| State the rule in the manual | Chosen. Four expected failures of `UndetectedResendTest` demanded an order between unanswered writes, which NBD does not define. They now require it once the old connection has been answered. |
