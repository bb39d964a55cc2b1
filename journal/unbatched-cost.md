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
- With `perf` attached at 15 kHz, a node's ratio was about half higher. At 3 kHz on the whole CPU it did not change.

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

**The target of 1.4 is missed in every role.** `447f453` with and without these changes, in 21 alternating rounds. The
new side is a throwaway program with only the node daemon; the first table's third row includes any effect of that.

| | Primary | Backup | Reader | Confirmer |
| --- | --- | --- | --- | --- |
| Minimal program, us | 80 | 30 | 28 | 16 |
| Before, us | 163 | 74 | 53 | 32 |
| After, us | 137 | 58 | 45 | 28 |
| Ratio before, median (range) | 2.03 (1.38-3.02) | 2.30 (1.56-3.00) | 1.91 (1.59-2.67) | 2.20 (1.25-3.67) |
| Ratio after | 1.74 (0.85-2.45) | 1.81 (1.34-2.51) | 1.59 (1.18-2.40) | 1.81 (1.62-2.82) |

Two earlier runs gained less: 4% and 10% for a primary, and 20% and 13% for a backup. In this one, the old backup
still exchanged pings in most rounds and the new one did not, although only a primary's acknowledgements replace them:
the benchmark's node stops pinging 10 s after its last turn as a primary.

| Cost elsewhere, alternating runs | Before | After |
| --- | --- | --- |
| `speed --scale 0.01`, eight runs: write at depth 1, mean, us | 303 (236-442) | 283 (218-350) |
| Read at depth 1, p50, us | 122 (97-133) | 115 (91-152) |
| Peak, thousands of IOPS | 65 (50-99) | 76 (36-109) |
| Sequential writes, MB/s | 999 (869-1,456) | 964 (769-1,119) |
| `storm --scale 0.05`: idle write p99, ms | 2.98, 2.07, 3.12 | 2.27, 3.41, 2.14 |
| Storm write p99, ms | 3.76, 4.16, 2.66 | 2.31, 2.87, 2.52 |
| An idle node, percent of a core | 0.74-0.88 | 0.74-0.77 |

No difference exceeds the spread. Four of the six storms had a phase with 0.1 or more stolen cores.

## What is left

- **The flat remainder** is presumably misses of the instruction cache and the branch predictor; the VM has no counters.
  Profile-guided optimization is the usual remedy. It needs a second build, and was not tried.
- **A gateway's ping shares a write's packet, but its answer does not.** That is 0.25 of a primary's 3.35 sends, an estimated 3% of its work.
  Delaying the answer would falsify the sample. Pings could prefer a read's confirmation, whose answer leaves at once,
  but a gateway that only writes would then find a slow node later.
- Late writes are hedged, which is the other 0.1 sends.
- Commit notices already share packets. Their queue is about 3% of a primary.
