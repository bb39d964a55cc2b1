# Bugs that tests found

A seed number replays only with the code of its day, so each entry describes the interleaving.

## Simulator

The first 6,000 seeds had 11 failures, all stalls. None returned a wrong answer.

### An idle backup never learned the last commit

The replica check found a backup one entry behind in an idle group (1 of 600 seeds). The primary had
sent its last commit notice, which asked for no reply, just as the connection was reset. Nothing
repeated it, so the backup never applied the entry.

The notice of an idle group now asks for a reply that carries the backup's commit index, and the
primary probes until it has one. That costs one more small message each time a group goes idle.

### A torn tail and an empty disk blocked elections for good

8 of the first 11 failures combined a power loss with a lost disk. A power loss tore the last write on B, so B's vote floor was
that entry until every other voter had answered. A's disk was then replaced, so A never answered,
and neither B nor C had the entry. The write had never been acknowledged.

The manager now tells the members of a group without a primary which members are lost, and a store
that it vouches for does not wait for those. It took two more fixes, which 20,000 further seeds
found:

- A had answered with the entry before it was lost, so the floor stayed at A's log. The floor now
  ignores a lost voter's uncommitted entries.
- B stopped probing once A's answer met its floor, so it never got C's answer. It now probes until
  the restart check ends.

A voter that is only silent still blocks such a group, because it may hold an acknowledged write
that rotted on B.

### Uncommitted writes blocked the log of a full quorum

In 2 of about 300 seeds that fill the stores, a primary had appended 2 MiB that no backup had room
for. The fence and the deletion that would have freed space waited behind those entries. The "full"
notice had come too late, because nothing bounded the writes in flight by the size of the reserve.

A primary now holds at most 1/128 of its store's capacity as uncommitted data in each group, and a
backup above 98% skips committed writes in place of spending its reserve on them.

This narrows the window and does not close it: 1 of 2,000 filling seeds still stalled, with one
voter lost and the other backup out of slots. The 2% reserve of an 8 MiB device holds one entry.
Space credits from each backup would close it.

### A joint configuration named a member that was never created

1 of 6,000 seeds. The manager proposed a new voter unless it was "uncreated", but a member on a node
that had gone down counted as "down". It then reinstated the old voter, so the new member was never
created. The third voter came back with an old disk and waited for an answer from every voter of the
joint configuration, which therefore had no quorum.

The manager now proposes a membership only after each of its voters has been reported.

## Found by the model, and reproduced by a unit test

### A rolled-back member's vote floor missed an acknowledged write

Member R acknowledged an entry, then restarted with an old disk. Member B answered R's probe before
it had the entry. The primary, whose own device hung, committed the entry with B's acknowledgement
and R's obsolete one, lost power, and answered R without it. R and the primary then formed a quorum
that lacked the write. `RestartTest.RolledBackStoreProtectsACommitThatCountedItsEarlierAcknowledgement`
showed the loss on the real code.

A member that the manager's record does not vouch for now probes in two rounds. That costs it one
more round trip at a restart. It does not cover a primary outside the best membership among the
answers, which neither round reaches.
