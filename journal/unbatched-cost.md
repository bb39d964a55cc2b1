# The cost of a request that shares no packet

## Problem

In a cluster of 400, each message has its own packet and finds its connection and member uncached. A node then
spent twice the time of a minimal program with the same messages. The target is 1.4 times, in each role.

## Method

`steadydisk_cost_benchmark`, with 200 peers, 200 gateways, TLS and 5,000 requests a second. A cluster of 200 real
processes takes too long to start, and its takeovers move the roles, so only the measured node is real. The gateways
use the product's `NodePool`, with its pings. The emulated peers send no health probes.

Every figure is from six reserved cores of a Zen 5 VM whose other cores were compiling. That makes cache
misses frequent and slow: the minimal primary took 49 to 68 us. Variants were switches in a throwaway
build, each in its own process. Medians of 5 to 35 rounds resolve about 5%, and single rounds vary by a factor of two.

Two traps in the measurement:

- A loop that sleeps receives inside its wait, which is not counted as work. Idle nodes on the measured CPU suspended
  its polling, and so flattered it. They now wait on another CPU. `cpu_us` near `work_us` reveals such a run.
- `perf` at 15 kHz adds half to a node's work in this VM. At 3 kHz it adds nothing measurable.

## Profile

The kernel's time for each write is the same in both programs. **The whole difference is user space**, and it is no
system call: a primary makes 2.3 `io_uring_enter`, 1.9 file writes and 3.35 sends, against 2.3, 2.0 and 3.0.

The hottest instructions were the first access to each object: `Socket`, `Stream`, the `SSL`, its session, its BIO, the
two ciphers, `Channel`, `Dialer`, and the levels of three `std::map`s. Four one-line `get_queued_bytes()` were 8% of a
backup's user time.

## Changes

| Work in us, one run of five rounds | Primary | Backup | Reader |
| --- | --- | --- | --- |
| Minimal program | 68 | 29 | 22 |
| Before | 121 | 52 | 38 |
| B-trees, embedded objects, a shared encoding buffer, and no read of an idle link's queue; a member prefetches only itself | 120 | 50 | 41 |
| **And a connection prefetches all its layers when bytes arrive** | 109 | 45 | 37 |
| And a member prefetches its store's state, and a primary its backups' connections | 109 | 41 | 38 |

That run had the first trap, so its ratios are too low. Prefetching only the used fifth of the `SSL` object, instead of
all 7.5 KiB, then gave 111 to 104, 59 to 54 and 38 to 35 us. Its offsets are those of OpenSSL 3.0, and only hints.

**A node pings no peer that has acknowledged an entry in the last second.** A primary's messages fell from 3.17 to 3.12
for each write, and it no longer sends 16 pings in one iteration. The gain in work is below the resolution.

| Tried and dropped | Result |
| --- | --- |
| Provide only four receive buffers while the load is light, so that they stay cached | 96 against 95 us, and 50 against 47 |
| Prefetch libssl's two `EVP_CIPHER_CTX`, 3% of the user time in the profile | 96 against 95, and 50 against 51 |
| 96 MiB of the heap on huge pages, instead of 16 | 1% to 13% less for a primary in four runs, and 13% less to 7% more for a backup. Too little for 80 MiB in every node. |
| The last 0.4 of the node's 2.4 MiB of code on a huge page | 112 against 107, and 47 against 46. It covers too little to rule the idea out. |
| Poll with `PAUSE` between yields | 110 against 111, and 56 against 59 |

The wrong guess was that data misses are most of the gap, because they are the profile's peaks. But the samples fall on
2,000 cache lines of code, and the 50 hottest instructions have only 40% of them.

## Result

**The target is missed.** Over 35 short rounds, a primary went from 1.87 to 1.70 times the minimal program, and a backup from 2.11 to between 1.81 and 1.93.

## What is left

- **The flat remainder** is presumably misses of the instruction cache and the branch predictor; the VM has no counters.
  Profile-guided optimization is the usual remedy. It needs a second build, and was not tried.
- **A gateway's ping shares a write's packet, but its answer does not.** That is 0.25 of a primary's 3.35 sends, an estimated 3% of its work.
  Delaying the answer would falsify the sample. Pings could prefer a read's confirmation, whose answer leaves at once,
  but a gateway that only writes would then find a slow node later.
- Late writes are hedged, which is the other 0.1 sends.
- Commit notices already share packets. Their queue is about 3% of a primary.
