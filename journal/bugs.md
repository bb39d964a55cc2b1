# Bugs that tests found

A seed number replays only with the code of its day, so each entry describes the interleaving.

## Simulator

The first 6,000 seeds had 11 failures, all stalls. None returned a wrong answer. With all the
fixes below, seeds 1 to 100,000 passed at commit 2a3ca5c, in 95 CPU-minutes.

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

The first fix limited each group to 1/128 of the store as uncommitted data, and made a backup above
98% skip committed writes. 1 of 2,000 filling seeds still stalled, with one voter lost and the other
backup out of slots. Three things were wrong:

- The 2% reserve of an 8 MiB device holds one entry. It now has a minimum.
- The limit was for each group, and a node has many. It is now for each pair of nodes. One limit for
  the whole node was rejected: groups without a quorum would hold it and block the healthy ones.
- An entry looks uncommitted when it is sent, even if the other backup commits it at once, so a full
  backup spent its reserve on entries that never needed it. It now refuses each entry first.

Dropping the blocked entries instead was rejected, because a new primary cannot know whether an
inherited entry was acknowledged.

1,500 filling seeds then passed. The better evidence is `store.no_free_slot`, which fell from 10 in
12,000 seeds to 0 in 40,000. Each test in `space_test.cc` fails without its rule. One limit remains:
a backup that is disconnected while it is full can be sent a new credit of writes before each outage
of the other backup, and enough of those would use up its reserve.

Reading the code showed the same stall for trims, which a primary admitted until its own metadata
area was 100% used, whatever the state of its backups. Primaries now stop when any voter is at 88%.
No seed gets that far.

### A joint configuration named a member that was never created

1 of 6,000 seeds. The manager proposed a new voter unless it was "uncreated", but a member on a node
that had gone down counted as "down". It then reinstated the old voter, so the new member was never
created. The third voter came back with an old disk and waited for an answer from every voter of the
joint configuration, which therefore had no quorum.

The manager now proposes a membership only after each of its voters has been reported.

### A vote floor outlived the entry that it protected

1 of 40,000 seeds. B restarted with a torn entry, and A answered its probe with that entry, so it
became B's floor. A then came back with an old disk. B never asked again, and its floor stayed above
every log. B had the best log but could not lead, and it refused its vote to the others.

A member now repeats its probes to all voters until its check ends. A primary resets its stream only
for a new nonce, so the repetition does not interrupt a catch-up.

### `gateway.watermark_missing` was a false alarm

The rare path ran in 1 of 12,000 passing seeds. A temporary log line showed three cases in 40,000
seeds, all from a candidate: its voters had answered the pre-vote, the group went on committing, and
a request that arrived later carried a watermark above all those answers. No data was lost.

A candidate now compares the answers only with the watermark that it had before its first probe, and
not at all if a voter knows a newer membership.

### Latent journal damage plus a lost disk stalls a group

Seed 141491 at commit 9598e13, 1 of 100,000. No wrong answer was reported. In the first round B
suffered misdirected writes, and the cluster healed. In the second, all nodes were killed and A's
store had to be wiped. B's recovery then found its next journal record damaged, though its log
equalled C's. One of the misdirected writes had evidently landed in journal space not yet in use.

B cannot tell that from a destroyed record that it had acknowledged together with A, so it waits for
A, which never answers. That is the safe result for two damaged disks, and it is a stated limit. The
weakness was that the first damage stayed hidden: the scrub read block versions, not the unused part
of the journal. It now [verifies and rewrites the metadata](block-store.md#latent-damage). The seed
itself was not replayed, because it depends on the code of its day.

### A lost superblock write made the journal generation repeat

Seed 54050 at commit 84d9db9, 1 of 100,000. A node restarted while its device misdirected writes, so
the superblock that began generation 2 never arrived. The next recovery began generation 2 again,
and the one after that took the forgotten records for current ones. Here the store refused to open.
A forgotten record at exactly the end of the journal would have been replayed.

Each recovery now draws its generation at random.

### A replacement that was rolled back to empty stayed empty

Seed 86342 at commit 5b525e6, 1 of 100,000. A disk went back to a moment when one replacement member
existed but had received nothing. That member knew no voter to tell of its restart, and the primary
of the idle group believed it up to date. With three nodes there was no spare either, so the group
stayed degraded. The manager now commits a barrier in a group that has such a voter.

## Found by review

### A lost member could return and diverge

The fix for torn tails assumed that a lost member never returns, but the catalog takes a removed disk
back. If an acknowledged entry had rotted on B while A's disk was out, B and C went on without it. A
then returned with the entry applied, installed the new primary's state on top, and served blocks
that differed from the other copies. `RestartTest.LostMemberThatReturnsWithADroppedEntryStaysUnusable`
fails on the old logic.

Making the loss permanent was rejected: starting two nodes on blank disks by mistake would then
destroy every group that they share. Instead a member refuses a state whose term history contradicts
its committed log, and loss reports expire. The simulator now also removes a disk and puts it back.
It damages one node at a time, so only the unit test reaches the divergence.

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

## Found by the system tests

### A rebuild alone caused `ENOSPC` on small stores

`bench aged --scale 0.01` failed with `ENOSPC` in 1 of 4 runs on tmpfs. The manager fills a survivor
to 94% because a store refuses writes at 95%. The reserve's new minimum of 4 MiB had lowered that
limit to 93.7% on the scenario's 128 MiB stores. The limit is now 95% down to 110 MiB, and 6 of 6
runs passed.

Six concurrent runs on one saturated disk had failed 5 times before the fix. They also showed groups
degraded with no fault injected, so overload can probably cause needless replacements, whose extra
copies a nearly full cluster cannot afford. That was not examined further.

## Found by reading

### A catalog restore forgot what only the catalog knew

A half-imported volume could be attached after a restore. The manual stated it as a caveat, and no
test asserted otherwise. An audit of every catalog field found eight related faults, of which four
deleted a snapshot or a volume. [catalog-restore.md](catalog-restore.md#state-that-only-the-catalog-held)
lists them. The random simulator could not have found them: it never restores etcd.

### Salvage called a rolled-back image exact

Exactness counted only silent members. With all three disks rolled back, all answered, and the
command printed "every acknowledged write" and exited with 0. A member now reports up to where it
may have lost entries, and counts as silent unless the best log reaches that position. The last
clause keeps the ordinary torn tail of a power loss from making an image inexact. Salvage also read
the empty groups of an unfinished resize, with a size that underflowed.

### One corrupt block stopped a rebuild, clone or revert for good

See [lost-blocks.md](lost-blocks.md).

### An abort or a detach succeeded although a client was at work

- `migrate --abort` fenced a silent destination, which may run the guest, and exited with 0. It now
  needs `--force`.
- A gateway's release ended with any assignment, such as a change of voters, while the manager could
  still act on its answer. Each assignment now says whether a query is still open, and a reply names
  its request.
- After a completed migration, `--abort` succeeded while a resize or join renewed the attachment. The
  catalog now records the grant that the abort issued. A request id would not have served the operator
  who repeats the command after a timeout, and a flag would be stale after a catalog restore.
- An unforced detach of a volume or a snapshot ended the snapshot's readers.

### An empty etcd stopped every daemon that restarted

The manager founded a new cluster, and a refusal was fatal at start-up. A node or gateway of another
cluster now serves as it does with no manager. Adopting the old cluster id was rejected: a catalog
without records would be merged from whichever nodes answered first, and could issue an id twice.

### Two late nodes replaced each other's members thousands of times

One of 2,000 simulator seeds hung, with a group at generation 3,626 and two stores whose metadata
was full of empty members. A late voter was replaced early by a member on the only spare nodes, which
were late too, so each step replaced the last. An early replacement now needs a node that is not late.

### Five defaults that reported success or weakened a promise

- `snapshot create --all nightly` on a second night skipped every volume and exited with 0. The skip
  must stay, because a repeated command completes a failed one. Failing whenever nothing is left to do
  would break a script that retries after a lost reply, and the manager cannot know whether a reply
  arrived. So age decides: a name that is over an hour old is refused.
- A schedule whose volumes were all gone recorded successful runs.
- `join node` without `--host` gave a machine's second device a host label of its own, so two copies
  could share the machine. One address under two labels is now refused.
- The scrubber paused for its step's share of `scrub_interval`. On a new node with 128 KiB of data that
  was seven days, however much data arrived meanwhile. A pause is now at most a minute.
- A credential that was copied without `revoked.txt` readmitted every revoked peer.

## Found by 100,000 new seeds

Five of seeds 1,000,000 to 1,099,999 failed at `6046278`. Neither cause lost or misreported data, and
both had passed several thousand seeds.

### An ended export started a takeover, and retried it for ever

Four seeds failed the check that an idle cluster sends no group message. The
[early takeover](failover.md) scans every group client, also those of a detached volume whose NBD
client is still connected. Once that volume was deleted, no member could answer "fenced", so the
barrier never ended. Cancelling a client's operations now also stops it counting as a writer. The
mechanism had no directed test; `EarlyTakeoverTest` covers both cases.

### A drain moved a copy of a group that a resize was still creating

The balancer asked whether the volume was ready, not the group. When that new group was then placed
again, only its voters were deleted, and the retired member stayed as an empty replica (seed
1,093,606). The balancer now skips such groups. Only the random simulator covers this.

## Found by seeds 7,120,000 to 7,129,999

Two failed at `34fb999`, both in the [eviction of rebuilt copies](rebuild-space.md).

### An eviction left a voter that could never vote

At cluster version 1 a rebuilt member does not record the failed member's id, so its eviction gave the
vacancy a new id. The failed node returned, but its copy was no voter. One lost disk then left the group
permanently without a quorum (seed 7,125,067).

The first fix created the vacancy as an empty member once the catalog's voters had no quorum. The same
seed then failed in another group, where a vacancy was retired in the catalog but still part of a joint
configuration. So new ids are gone: a member without `failed_member_id` is not evicted. The cost is that
guests get `ENOSPC` earlier, as in 0.1.0, after a rebuild at cluster version 1, or if a node reconnects,
has its old copies deleted and fails again. `UnfinalizedRebuildSpaceTest` covers the quorum.

### The balancer turned evictable space into permanent space

A node received several rebuilt copies, and the balancer then moved one of its ordinary copies away. The
target could not evict that copy, and refused writes that would have fitted before the failure (seed
7,123,021). When the balancer considers an ordinary copy, it now subtracts the source's evictable copies
from its load. Those can still move, and stay evictable. `ImbalanceFromRebuiltCopiesMovesNoOriginalCopy`
covers it.
