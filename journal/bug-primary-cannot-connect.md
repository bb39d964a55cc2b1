# A voter that could not open connections blocked each election

**Found by** an independent tester (a model) of the core. It is **partly fixed**.

**How it showed.** A firewall dropped a primary's outgoing connections, and another voter died a second later. Writes got no reply, although the two remaining voters could commit
over the connection of the other one. With three nodes, `status` also called the serving volumes unavailable.

**Cause.** The primary appended a write that it could not send. Its log was then the better one, so it refused the other voter's election, and it could not campaign itself.

**Fix.** A candidate that no primary has reached for a second sends its last position to each voter with a better log. That voter answers on the same connection with the entries
that extend the candidate's log, as `SpareOffer`s. If its cache lacks them and it is the primary, it first sends its state. The candidate then wins. No format changes, and 0.3.0 ignores
the request. It is not sent below cluster version 4.

**Safety.** The rule for adopting a spare's entry needs only that the sender's log is a prefix of that of its last term's primary, which holds for a voter too. A voter offers nothing during its
restart check or with an unverified history, and stops at a doubtful write. The state is an ordinary message of the primary, whose acknowledgement is dropped.

| Search of `log.pml` with `WITH_TAIL_OFFERS` | States, without a violation |
| --- | --- |
| Three terms, two entries (`tail_offers`) | 276,415 |
| Three terms, three entries | 3,321,649 |
| A backup's replacement | 7,829,530 |
| The primary's replacement | 12,631,050 |
| An old disk and a fence | 3,446,051 |
| A spare | 3,302,758 |

Without `ADOPTION_KEEPS_NEWER_LOG`, the first has a counterexample. The simulator rarely waits a second, so 600 seeds ran once without that delay. They passed, with 2,108 offered entries.

Sending all requests on the peer's connection was rejected by reading: a node cannot answer on a connection that it has dialed, and the refusal of a copied store rests on who dials.

**Tests.** `GroupServesIfItsPrimaryCannotConnectAndABackupDies` and `GroupServesIfItsPrimaryCannotConnectToALaggingBackup` in `ThreeNodeEvidenceTest`.

**Cost.** The stall lasts 2 to 5 s. A waiting candidate sends one small message a second.

**What remains.** A voter that is not the primary cannot send its state, so it cannot help a candidate that lags beyond its cache. `GroupServesIfItsCurrentBackupCannotConnectToALaggingOne`
is the expected failure. A candidate with a conflicting tail, or with a full store, gets no entries either.
