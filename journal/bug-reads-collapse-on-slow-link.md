# Reads collapsed on a slow gateway link

**Found by** an independent tester (a model) of the gateway.

**How it showed.** At 100 Mbit/s, 48 volumes with one read of 1 MiB each finished none in 60 s, while the gateway received 715
MiB.

**Cause.** A round of a read ended after a timeout or a suspicion, and the next one discarded its replies. The new requests
queued behind those, so no reply was ever on time.

**Fix.** No new round starts while a pending request is behind a backlog that moves: within the last second, and at least 50 ms
after the request, its node has delivered data for an earlier request. Earlier requests are finite, so a lost request is still
repeated. Hedges are unchanged, because they are the remedy if only one node's link is slow.

**Test.** `test_reads_share_a_slow_gateway_link`. The tester's script finished 430 reads in 60 s, of the 700 that the link can
carry.

**Cost and limits.** If a node dies during such a backlog, and the round has no other source, the read waits up to 1 s longer.
Hedges still waste part of the link.

**The fix is partial.** A second independent tester (a model) found that a run on a slower link either works or finishes no read
in 60 s. With one read of 1 MiB for each volume, 4 of 4 runs collapsed at 10 Mbit/s with 8 volumes, 2 of 3 at 20 Mbit/s, and 1 of
5 at 100 Mbit/s with 128 volumes. None of 6 did at 100 Mbit/s with 8 or 48. The suspected cause, from reading only: the rule needs
data that arrives over 50 ms after the request, but `kMaxRetryDelay` is 50 ms too, so a round that a suspicion ends is repeated
first.

That test then completed no read in one run on a loaded machine too.

## The second fix

Delaying a round was the wrong remedy, because any rule for it has a gap, and one early round discards everything. The rule is gone, and nothing is discarded:

- With the same membership, a round inherits each pending request until its node has answered a probe that was sent 50 ms later. Before that, the reply may be in transit,
  and a repetition would queue behind it. This is as safe as one long round in which the other members are asked late.
- It also inherits data that lacks only a second confirmation.
- A connection that delivers parts of a frame is not reset. At 2 Mbit/s, 1 MiB takes longer than that timeout.

| Mbit/s | Volumes | Nodes | MiB read in 60 s | MiB received |
| --- | --- | --- | --- | --- |
| 10 | 8 | 5 | 24 | 71 |
| 20 | 8 | 3 | 81 | 136 |
| 100 | 128 | 3 | 512 | 688 |

Each row is one run on a loaded machine. Hedges can still fetch a read three times. A request that a live node has dropped is repeated up to 1 s later than before.
