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
