# The cost of TLS at full load

## Problem

With TLS, the storm's idle write p99 was up to twice that without on some machines, and hardly higher
on another. [tls.md](tls.md#the-storm-at-full-load) left that unexplained, because the slow runs had not
been profiled. **The machines had different processors.**

| VM, 32 virtual processors | Processor | Other load |
| --- | --- | --- |
| Zen 5 | EPYC, family 26, with AVX-512 and VAES | Compilers on the other cores. Its tails are noise; only its profiles are used. |
| Zen 3 | EPYC, family 25, model 1, without AVX-512 | None |

## Roofline

At the storm's load a node handles 17,000 sends and 34,000 records a second, 13,500 of them with 8 KiB.
Hardly any message shares a record, so a write is 6 records and 6 packets, and a read is 4 and 4. TLS
adds no system call and no packet. It adds five copies of each record: into the plaintext queue, into
libssl's write buffer, into the send queue, into libssl's read buffer, and out of it.

Encrypting one record on Zen 5, without libssl, in us, best of 30:

| AES-128-GCM | 100 B | 8,300 B | 16,384 B | Cycles per byte at 2.6 GHz |
| --- | --- | --- | --- | --- |
| OpenSSL 3.0 | 0.35 | 3.09 | 5.06 | 0.80 |
| libgcrypt 1.10 | 0.18 | 2.11 | 3.82 | 0.61 |
| intel-ipsec-mb 1.3, its AVX2 code, which Zen 3 gets | 0.06 | 2.32 | 4.50 | 0.71 |
| **intel-ipsec-mb 1.3, AVX-512 and VAES** | 0.04 | 0.60 | 1.19 | 0.19 |
| One `memcpy` | 0.003 | 0.11 | 0.17 | 0.03 |

So the cipher needs 1% of a node's core with VAES, and 3% without. The copies should need 0.4%.

## Profiles

Percent of a node's core in the storm's idle phase:

| | Zen 5, `b206e4c`, without TLS | With TLS | Zen 3, `f33bd3c`, without TLS | With TLS |
| --- | --- | --- | --- | --- |
| Cipher and the rest of libcrypto | | 8.2 | | 5.7-7.7 |
| libssl | | 1.8 | | 1.7-2.6 |
| `memcpy` | under 0.8 | 1.3 | 0.8-0.9 | **6.0-7.6** |
| `sendmsg`, with the receiver's TCP input | 18.1 | 18.6 | | |
| The product's own code | 17.6 | 17.9 | 12.9-14.8 | 14.7-18.6 |

## Changes

**`memcpy` without `REP MOVSB`** (`4125531`). glibc 2.36 uses that instruction above 2,112 bytes. On Zen 3
it is very slow for some relative alignments (glibc bug 30994), and later glibc releases avoid it on AMD
processors. A record's payload lies a few bytes into libssl's buffer while ours are page-aligned, which
presumably is such an alignment. The copies cost more than the cipher.

Separate runs of one binary differed by 25%, so a preloaded library switched each candidate on and off
every second, in all daemons of one full-size storm on Zen 3. The figures are the median over 100 ms
intervals of write p50 / p99, in ms, from 5 s of each variant:

| With TLS | Run 1 | Run 2 | Run 3 | Without TLS, p99 of three runs |
| --- | --- | --- | --- | --- |
| Unchanged | 0.91 / 1.77 | 0.83 / 1.72 | 0.72 / 1.34 | 0.90, 0.90, 0.82 |
| **Copies by vector instructions** | 0.76 / 1.38 | 0.75 / 1.38 | 0.67 / 1.16 | 0.88, 0.87, 0.81 |
| Polling with `PAUSE` instead of `sched_yield` | 0.82 / 1.58 | 0.80 / 1.55 | 0.73 / 1.40 | 0.88, 0.89, 0.85 |
| Reno instead of the VM's default, BBR | 0.82 / 1.63 | 0.81 / 1.58 | 0.71 / 1.27 | 0.85, 0.87, 0.85 |
| All three | 0.74 / 1.37 | 0.75 / 1.32 | 0.65 / 1.08 | 0.86, 0.87, 0.80 |

Only the first was kept. It takes 13% to 22% off the p99, and the other two add 1% to 7% on top of it.
Without the yield, loops that share a core starve each other, and the congestion control is the operator's.

The experiment split each copy into pieces of 2 KiB. The product instead sets glibc's own tunable, which
selects the same vector code; that form was not measured on Zen 3. The tunable is read only at a program's
start, so nodes and gateways execute themselves again. Setting it in the systemd units would miss every
other way to start a daemon, and a `memcpy` of our own would slow every small copy and bypass the sanitizers.

At first it applied to every AMD processor, as in glibc. But Zen 5 has no slow case (0.08 us for 8 KiB at
the suspected alignment), and there a copy to a cold destination took 1.6 us with vectors against 0.8 to
1.3 us. It now applies to family 25 only, which is Zen 3 and Zen 4.

**The cipher from intel-ipsec-mb** (`1a0b6e2`), as an OpenSSL provider. In `bench rebuild` on Zen 5, the
cipher and libcrypto fell from 6.7% of a node's core to 3.0%, and from 6.8% of a gateway's to 3.3%. The idle
write p50 of four alternating runs was 0.66, 0.61, 0.71 and 0.63 ms without it, and 0.67, 0.61, 0.56 and
0.58 ms with it. On Zen 3 it gains nothing measurable, since version 1.3 has VAES code only for AVX-512: the
idle p99 of alternating storms with 10 s phases was 1.63, 1.92 and 1.95 ms at `b206e4c`, and 1.83, 1.69 and
1.45 ms with it. The provider can go once the supported distribution's OpenSSL has VAES.

**No key before TCP has connected.** After a node was killed, each survivor's handshake threads used 4% of a
core, in bursts, on key shares for connections that were then refused. A client now starts its handshake
when the connection exists. The effect on latency was not measured.

## Not built, or dropped

| Idea | Reason |
| --- | --- |
| A record layer of our own, with keys exported from libssl | It would save four of the copies and about 4.5% of a core on Zen 3. But nonces, key updates and alerts would become our cryptography. |
| Kernel TLS | The development kernel lacks it. |
| Encrypting on another thread | A hop between polling threads takes 5 to 8 us, and a record 1 to 3 us. A [send thread](data-path.md#fewer-sends-and-a-second-thread) has already lost. |
| Holding messages back to share records | Nearly every message is on a request's critical path. |
| Huge pages for the heap | Idle p50 of 0.60, 0.60, 0.57 and 0.62 ms, against the 0.67, 0.61, 0.56 and 0.58 above. |

## What is left

**On Zen 3 the target, 1.15 times the p99 without TLS, is still missed:** the table gives about 1.6, down
from 1.9. TLS still takes about 10% of each loop there, half of it the cipher, and the loops are over half
busy without it. The largest term on both processors is the kernel's cost for each packet.

The wrong guess was that the cipher is the largest cost. That was true on the machine that was easy to
profile, and the first change therefore did nothing for the machine that had the problem.

[request-cost.md](request-cost.md) continues this work.

## Cost in release 0.3.0

Each daemon encrypts on its one event loop. At `storm`'s load on AMD EPYC VMs, TLS takes about 5% of a
node's core with AVX-512 and VAES (Zen 5), and about 10% without (Zen 3). On the latter the idle write p99
is about 1.6 times that without TLS. `steadydisk bench storm` measures that ratio on your hardware.

- OpenSSL runs the protocol. On x86-64, AES-128-GCM comes from intel-ipsec-mb, which is five times as fast
  as OpenSSL 3.0 on an 8 KiB record with VAES. TLS 1.2 clients of NBD need ChaCha20-Poly1305 or AES-256-GCM.
- On Zen 3 and Zen 4, a node or gateway executes itself once more at its start, with
  `glibc.cpu.x86_rep_movsb_threshold` in `GLIBC_TUNABLES`. That avoids a slow path of `memcpy`. A value that
  you have set is kept.

A handshake takes 0.6 ms of CPU on each side, or 2.4 ms if the host's OpenSSL configuration prefers
P-384.
