# The status checker misses a short resume of a hung disk (open, simulator only)

**Found by** the simulator: seed 7015414 of the `release` preset.

**How it shows.** The checker reports `health=ok` for a group that it counts as degraded.

**Cause.** A disk hangs for 10.7 s, works for 2 ms, and hangs again. The manager sees it complete its writes, and counts its copies again. `CopyTracker` samples every 20 ms and misses those 2 ms.
So it takes both hangs for one that has exceeded `kDetectionTimeout`, although the second is at most 1.3 s old. This is read from the seed's log, and no test reproduces it.

**Not fixed.** The tracker would have to observe each resume. The checker is unchanged, so such a seed still fails.
