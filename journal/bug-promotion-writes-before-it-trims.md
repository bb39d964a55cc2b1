# A promotion's revert writes before it trims (open)

**Found by** an independent tester (a model) of standbys.

**How it shows.** One volume of a group has imported trims and new writes, and the next lacks space. The revert copies the trimmed blocks back before it
frees the new ones, and waits at 95%.

**Options, none of them built.**

- Trim ahead when a write is refused. Every member derives `revert_cursor` from the last entry, so a new primary would then skip the unrestored blocks.
  It needs a trim that leaves the cursor, which is a new kind of log entry.
- Trim ahead, and let each new primary ignore the cursor. Its scan would also list the blocks that the revert has already written, so every
  failover would repeat the whole copy, and frequent ones could keep any revert from ending.
- Admit a cut only if all its volumes fit. The manager spreads an import's size over one volume's nodes, so it would refuse groups of unequal volumes that fit.
- Revert to an empty volume first. The second revert would then copy every block.

**Test.** `test_standby_is_promoted_after_a_partial_cut_with_trims`, an expected failure.
