# The Spin model

## Problem

The protocol differs from Raft where errors are hard to see: a commit without the primary's copy,
members that acknowledge before they have the data, and old disks that keep their identity. The
simulator samples interleavings. The model must search all of them, in about a minute and 2 GiB for
each configuration, so that it can run with the other tests.

## Options

| Option | Assessment |
| --- | --- |
| Processes with message channels | Not built. Channel contents would multiply the states. |
| One model with every feature | Not feasible: a replacement and a fence alone, with 2 terms and 3 entries, passed 8 million states without finishing. |
| Two models, features as switches, messages as history | Chosen. Every configuration needs less than 1 GiB. |

A member's log is one byte, its last position, because each term has one log and every member holds
a prefix of one. That is sound only while a term has one primary, which the model asserts. The two
largest combinations of features omit ordinary writes: their other entries replicate the same way.

## Small bounds hid errors twice

- Three rules had no counterexample at first. Removing `SOURCE_HAS_NO_GAP` needs two members that
  skip one entry, so it needs a replacement. The two deletion rules need a write before the joint
  configuration, so they need three entries. For one of them the model was also too strict: it
  accepted a voter's report only after the final commit, but the manager can hold an older one.
- The second flaw below seemed to need a rollback during a membership change. With that excluded,
  the search passed with 2 entries and failed with 3: a retired member can win a term after the
  change. The cause is any primary that is not probed.

## Flaws that it found

Each needs an acknowledgement or a vote that was sent before a disk's rollback and counted after it.

1. Backup R acknowledges entry e and restarts with an old disk. Backup B answers R's probe, then
   receives e. The primary commits e with R and B, loses power before its own copy is durable, and
   answers R without e. R's floor is below e, and only B holds it. With a second round of probes
   the search passes: after the first round, no primary still counts the old acknowledgement.
2. R awaits only the voters of the best membership among the answers. A replacement or a retired
   member can lead without being one of them, and keeps R's old acknowledgement. A second round
   does not help. Awaiting all four members does, but R cannot name them. So the second round
   raises the voters' term, unless the primary of the highest term answered the first.
3. With that rule, the search still failed. R votes for the outgoing member
   X in a joint configuration, and restarts with an old disk. The primary has appended the final
   configuration, so R does not probe X. The primary answers, so no term is raised. R helps to
   commit the final configuration. The primary loses its own copy and votes for X, which wins with
   R's forgotten vote and without the committed entry.

| Option for the third flaw | Assessment |
| --- | --- |
| Always raise the term | Rejected by reasoning: an unprobed candidate's term can be any amount above the answers. |
| An incoming or outgoing member never campaigns | Rejected by reasoning: it can hold the only log that a joint quorum accepts. |
| A joint configuration's candidate asks for its votes twice | Chosen. The search passes. Only a takeover during a membership change pays the extra round trip. |

An old disk with a replacement is verified for 2 terms and 2 entries. A search with 3 terms was
stopped after 400 s and 5 GiB, incomplete and without a violation.

The model makes a promise durable in the same step as the answer. Comparing it with the code showed
that a probe's answer was sent before the raised term was durable. It now waits for the sync.

## Migration and clones

Both were modelled after they were built, over a log that commits in one step. That keeps each search
under 40,000 states, and neither found a flaw. All 14 rules have a counterexample when removed. Among
them are the two that the simulator is worst at: `RENEWAL_IS_CONDITIONAL`, whose seeded bug survived
1,500 seeds, fails after 17 states, and `END_NAMES_GENERATION`, which only reading had found, after
4,856. A restart of either gateway during a migration is not modelled.
