# A takeover that waits for no slow device

## Problem

After a primary's failure, both survivors had to store their promise. The barrier then committed on both, and the spare could
not replace the slow one until that had stored the promise (H2). So each such write waited for the slower survivor, behind
its earlier batches. In a simulated storm, 36 to 60 writes were late, and 95% of them had the cause `election`.

## Rule

From cluster version 4, a voter stores `reserved_term`, two above its promise, with every promise.

- **P1** A promise is **recoverable** for a peer if it is durable. It also is if the durable `reserved_term` covers it, the
  member's newest membership is durable and not joint, the peer is a voter of it, and its restart check has ended.
- **P2** A candidate counts its own vote once that is recoverable, and says in its request whether it already is. Only for such
  a request does a voter with a recoverable promise answer before its sync. H2 needs only a recoverable promise.
- **P3** A restarted voter treats its stored `reserved_term` as promised. It reports that term to other restart checks, and
  promises it before it votes or acknowledges.
- **P4** P3 ends early once each other voter of its stored membership has answered this restart, and could vote then. It
  promises the highest term of the answers, as before. A loss report is no answer, and a damaged tail excludes P4.
- **P5** Rows R2 and R5 of the hedge floor use `reserved_term` in place of the stored promise, also after P4.

The barrier needs no new rule. A write behind an uncommitted barrier is hedged at once, together with it, and is secured
by the spare and the fast survivor. Commits and S1 to S3 are unchanged.

## Safety

Without P4, each restart yields a promise at least as high as any that the member has used, which is all that durability gave.
A vote's sync also made the voter's log durable. Nothing needs that: a commit counts durable acknowledgements, a log that is longer in
memory only refuses more candidates, and the hedge floor covers forgotten receipts in each term up to the reserved one (P5).

P4 keeps a restart from deposing the primaries of all the node's groups. It is safe because every use of an unsynced promise
of term t has a **witness**: another member that has promised t, and that P4 asks.

- *A vote of V for C.* Each is a voter of the other's durable membership (P1, and C asks only its voters). A crash keeps a prefix of
  the journal, so a later membership is durable only together with the promise. Suppose that one of the two is the first to
  finish a restart check below t while C campaigns, or after it has won. That needs the other's answer, which is at
  least t or says that it cannot vote. If C restarts before it has won, the vote dies with its connection.
- *A receipt of V for primary C.* V's log matches C's through the barrier. A later membership of term t would be durable
  only with the promise, so V has the membership of the election, and asks a member of its quorum. That one keeps t by the first case.

| Case | Why it holds |
| --- | --- |
| Both restart | Neither can vote, so P4 fails for the first to finish. It promises its reserved term, which the other then sees. |
| The witness has an old disk | It cannot vote until all voters have answered it, and V reports its reserved term (P3). |
| V has an old disk | Its two rounds find t at the witness, in memory or by P3. |
| The witness has an empty disk, or was deleted | It never answers, so V promises its reserved term. |
| A joint configuration, also for a change of the spare | Its members use no reservation. A voter that still has the previous one syncs too, since the request lacks the flag. Confirmations are unchanged. |
| C has no reservation, and wins without its own vote | Its request lacks the flag, so its quorum is durable, as before. This is the state that broke [R7](spare-model.md). |
| Release 0.2.1 | Nothing is reserved below version 4. The reservation is in the record that makes it usable, and 0.2.1 refuses such a store. |

## Cost

A restarted voter now waits while another voter and the spare are both silent, even if its primary still runs. Those two may
have secured a write in a term that it has forgotten. Any takeover that needs nothing durable from this voter has that cost.
After a power loss no primary runs, so nothing changes. After a rack's outage, it lasts until the silent voter is replaced.

A voter that restarts while only another voter is silent causes one election.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Count the spare's promise | It still waits for two devices, and fails without a spare. A restarted voter needs the same answers. |
| A separate small write for the promise | A stalled device delays it too. |
| Reserve terms, without P4 | Each restart of a node would cause an election in all its groups, during the joint configuration that reinstates it. |
| **Reserve terms** | No device, one flag, and 8 bytes for each member. |

## Model

`model/log_reservation.pml` reserves one term, and leaves both the promise and the log unsynced. Each of its six rules has a counterexample.
[The manual](../model/README.md) lists the regular searches. These larger ones ran once, without a violation:

| Terms | Entries | Adds | States | Result |
| --- | --- | --- | --- | --- |
| 2 | 1 | An old disk, one restart | 10,744,929 | Exhaustive |
| 3 | 1 | Two restarts | 11,972,981 | Exhaustive |
| 2 | 2, no writes | A voter's replacement, no hedges | 9,264,375 | Exhaustive |
| 2 | 2 | Two restarts | 13,644,743 | Stopped at 2 GiB |
| 2 | 2 | Hedges in the second term | 13,644,048 | Stopped at 2 GiB |

A reservation was not modelled together with a damaged tail, a change of the spare, or both an old disk and a replacement. The
conditions of P1 on the membership, and the flag of P2, have no switch, and rest on the argument above.

P3, P4 and P5 each have a seeded bug, which a directed test catches. That of P4 survived the first tests, because the spare's seal
also raises the term, so its test has no spare. 100 simulator seeds with stalls and power losses caught none of the three, since a forgotten
promise loses a write only after further faults. `promise_checker` therefore checks the messages themselves. It catches the bug of P3 in 7 of 900 seeds, and
that of P4 in 1 of 2,000 with `stalling_disks`. It does not cover P5.

## Results

A simulated storm: 12 nodes, 2,880 groups, 30,000 writes a second, and devices like those of `fiora`. One node pauses for good
while every disk is snapshotted. These are the writes above 10 ms among the next 36,000. The simulator has no CPU cost.

| | Each of six seeds | With the cause `election` | Longest, ms |
| --- | --- | --- | --- |
| Before | 36, 52, 48, 44, 60, 40 | 36 to 61 | 16.6 |
| Reserved terms | 4, 9, 0, 1, 1, 7 | 0 | 17.1 |
| Also [inline data](inline-data.md) | 0, 0, 0, 0, 0, 0 | 0 | Just under 10 |

Real processes, both with inline data: six `fiora` nodes, TLS, 48 disks and 12,000 verified IOPS. Each healthy node pauses once
for 250 ms, among 78,000 writes. The runs alternated on 12 reserved cores of an overloaded machine, whose idle p99 was 2 to 9 ms.

| | Writes above 10 ms | The gateway's cause `election` | `silent_primary` | Longest, ms |
| --- | --- | --- | --- | --- |
| Without a reservation | 207, 150, 27 | 46, 50, 8 | 22, 54, 2 | 24, 69, 13 |
| With it | 18, 8, 45 | 0, 0, 0 | 0, 0, 1 | 13, 11, 21 |

Most of the others were stalls of the gateway's process, so the totals overlap.

Two full-size runs of `storm` with both changes had 1 late write among 3.6 million, against 201 before. A third had stolen time, and is not counted.

## What remains

- False takeovers are not fewer: 226 and 232 in those idle phases, against 185 and 99. They made no write late, so the detection
  time of 3.5 ms is unchanged.
- An election in a joint configuration waits for two devices, and nothing is hedged until the final one has committed.
- `failover` was not measured with this change.

## Reading of the code

An independent reader (a model) found that a voter reported its stored promise between P4 and its next promise, which is below the term that P4 had just learned. It now reports the
highest term of its answers. `MemberReportsTheAnsweredTermBeforeItPromisesThat` asks in that interval, and fails without the fix.
