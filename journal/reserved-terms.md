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
