# TLS

## Problem

Every link needs mutual TLS, and a write crosses four of them. The kernel used for development has no
kernel TLS, so encryption runs on the event loops, which must never stall. When a manager fails over
or a node restarts, hundreds of peers connect at once.

All figures are from a 32-core VM that was compiling at the same time, with the benchmarks pinned to
18 otherwise reserved cores. They rank the options; the tails are noisy. docs/operations/security.md has the
totals.

## Structure

TLS is a decorator of the `Network` interface, with a custom OpenSSL BIO, so neither the io_uring code
nor the protocols know of it. NBD's `STARTTLS` is a second decorator *below* it. A client without a
certificate therefore never reaches the NBD server, and one timeout covers both phases.

## Records

Encrypting and decrypting one record, in us of CPU, best of ten:

| Plaintext | AES-128-GCM | AES-256-GCM | ChaCha20-Poly1305 | AES-128-GCM, buffers kept |
| --- | --- | --- | --- | --- |
| 100 B | 1.3 | 1.3 | 2.3 | 1.2 |
| 8,300 B | 5.2 | 5.4 | 8.3 | 5.2 |
| 16,384 B | 9.1 | 9.6 | 11.0 | 9.2 |

A record's fixed cost equals 2.5 KB of data, so one iteration's sends share records. Freeing OpenSSL's
34 KB of buffers between records costs 0.1 us, so idle connections own none. The rest is the cipher at
about 4 GB/s, so a record layer of our own could gain little, and was not built.

## Handshakes

One side of a handshake took 2.4 ms, eight times the sum of its operations in `openssl speed`. The
first guess was OpenSSL 3.0's slow certificate decoder, but that is 0.12 ms. A profile showed the key
exchange: this machine's OpenSSL configuration prefers P-384. With OpenSSL's default, X25519, it is
0.55 ms. The product leaves that choice to the host's configuration, so **every figure here has the
slow handshake**.

Even 0.55 ms is too long for a loop that gets 400 of them, so each step runs on up to three worker
threads. Steps of handshakes that have begun go first, and steps of closed connections are skipped, so
overload does not turn into timeouts for everyone. 1,000 clients connecting to one node of three,
during writes at queue depth 1:

| Three runs | Write p99, ms | Longest write, ms |
| --- | --- | --- |
| Before | 0.31-0.40 | 1.3-1.9 |
| During the 1.2-1.4 s of handshakes | 0.40-0.63 | 1.8-6.0 |

The workers used 3.4-4.2 s of CPU, which would otherwise have been the loop's. That variant was not
built.

Session resumption is off. It would skip the checks of expiry and revocation, and a restarted server
has lost its keys anyway.

## The rebuild's handshakes

With TLS, the write p99 of `storm`'s rebuild interval was 7.6, 10.8 and 17.0 ms, against 1.5, 3.0, 3.4
and 5.4 without. The timeline had one spike of 22-29 ms, at the moment when the rebuild began. Bulk
connections were opened on first use, so 11 survivors started 110 handshakes together. That is half a
second of CPU, and a polling loop that yields to such a thread loses a whole time slice.

Running the workers under `SCHED_IDLE` was rejected without a trial, since a busy hypervisor could then
starve its own gateway's handshakes. Instead, with TLS a node opens the bulk connection at a random
moment within 3 s of the foreground one. The spike was gone in three runs of three, and
the rebuild interval's p99 was 1.5, 1.9 and 2.0 ms, against 1.35 without TLS. The cost is one more idle
connection for each pair of nodes and direction. A connection to a restarted node still opens on
first use.

In a large cluster, a takeover can still need a first connection between two backups, and then waits
for its handshake. That has not been measured.

## The storm at full load

At full scale on idle machines, the idle write p99 was 1.54 and 2.05 ms with TLS, against 1.11. The
small runs above had hidden that. Ten nodes and three gateways on `nvme`, with the storm's load on each,
gave this profile on the shared machine:

| Share of one node's core | Without TLS | With TLS |
| --- | --- | --- |
| Busy, that is, not polling | 42% | 56% |
| 17,000 sends a second, and the receives | 25% | 26% |
| The cipher, for 13,500 records of 8 KiB | | 5.3% |
| OpenSSL 3.0's other work, 1.8 us for each of 34,000 records | | 6% |

A gateway is about 80% busy with TLS. Hardly any message shares a send at this load, so there is no
batching left to lose, and copies are 1% of a core. OpenSSL 3.5 encrypts 8 KiB records at 13 GB/s on
this processor, against 3.5 GB/s, since it uses VAES. No cluster was measured with it.

**Commit notices set the p99.** Folding the profile's timestamps modulo 10 ms showed every node 91% busy
at one moment and 23% otherwise. All groups ticked at the same instant so that notices would share
packets, and on one machine all nodes share that instant. The burst lasted about 0.45 ms at a quarter of
the load, and a write met it on every hop. Now each pair of nodes has its own phase (`b092224`), which
keeps the sharing. Four clusters with TLS were loaded in turn, eight times for 1 s. The host's stolen
time dominates most turns, so the table has each cluster's two best:

| | Write p99, ms | Median turn | TCP segments for each request |
| --- | --- | --- | --- |
| Before | 1.62, 1.65 | 2.27 | 6.10 |
| With the changes in [data-path.md](data-path.md#fewer-sends-and-a-second-thread) | 1.49, 1.53 | 2.00 | 6.08 |
| And a phase for each pair | 1.11, 1.13 | 1.76 | 6.10 |
| And notices every 20 ms, not 10 (`0122773`) | 1.13, 1.49 | 2.17 | 5.88 |

The last change saves 4% of the packets, and its effect on latency is below the noise.

**The idle machines did not confirm it, and the targets are still missed there.** Each row is one run at
60,000 IOPS with shortened phases, from a build that was an estimated 5% slower than a release
([why](data-path.md#the-gap-that-is-left)):

| Write p50 / p99, ms | Idle | Rebuild interval | Storm of 30 s |
| --- | --- | --- | --- |
| First machine, `13ecb90` with nodes of 4 GiB: TLS, one phase for all | 0.85 / 2.10 | 1.44 / 5.75 | |
| TLS | 1.05 / 2.58 | 2.25 / 5.98 | |
| TLS, status polled once a second | 1.10 / 2.36 | 1.72 / 4.83 | |
| TLS, [short time slices](event-loop.md#a-short-time-slice) | 0.81 / 1.72 | 1.45 / 4.07 | |
| Second machine, `babd7a4`: TLS | 0.98 / 2.36 | 1.97 / 6.29 | 0.96 / 3.89 |
| Without TLS | 0.63 / 1.03 | 0.70 / 1.54 | 0.62 / 1.14 |

There TLS adds 0.35 ms to the median, and on the shared machine 0.05 ms. The gateways' longest
iterations (p99) grow from 0.10 to 0.26 ms, and the time between the nodes triples, so the loops are
near saturation. The rebuild's encryption then comes on top. Why the same work costs so much more there
is not known, because those runs were not profiled. The p99 drifts between 1.5 and 2.8 ms over seconds,
which would fit 20 busy virtual processors that share physical cores. A later profile
[found the cause](tls-cost.md).

Wrong guesses:

- **The benchmark's own handshakes.** Its monitor connects anew for each status, ten times a second. A
  tenth of that rate changed nothing.
- **Waiting for a core.** On the shared machine, with short slices, a daemon waited on the run queue
  for 0.05% of the time. The tail there followed the time that the host stole.
- **The scenario's snapshots and slow node.** `storm --tls --scale 0.75` on the shared machine had the same
  profile as above. With 18 busy threads on 18 cores, its p99 of 7.0 ms idle says nothing more.
- **Pure TCP acknowledgements.** They are 0.14% of a node's profile.

## Reloading

A signal would need a unit file, a pid and an operator who remembers it. Each process reads its four
files once a second on a worker, and builds a new context only if they differ. A half-copied directory
fails the check that the key matches, and the old credential stays.

Revocation is a list of serial numbers, and not a CRL. It travels with the trusted roots, so a
signature adds nothing, and a CRL's own expiry would be one more way to stop a cluster.
