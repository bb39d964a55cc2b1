# The scrub never reached some copies

**Found by** an independent tester (a model) of the core, in two forms.

**How it showed.** With `status` `ok`, corrupt blocks stayed unrepaired without a bound:

- in old volumes, on a node that got new copies as fast as it scrubbed, as from nightly refreshes of clones;
- in new volumes, on a node that restarted more often than a pass lasts.

**Cause.** A pass ended only when no higher member id existed, and new copies always have higher ones. The random starting point after a
restart was chosen from the running replicas, which since commit 08ac4474 start after the scrubber.

**Fix.** Once the interval has elapsed, a pass ends at the highest id that existed at its start. The starting point is chosen from the
store's replicas.

**Test.** `ScrubCoverageTest`.

**Cost and limits.** None. The position is not stored, so a node that restarts often covers its copies only with high probability.
