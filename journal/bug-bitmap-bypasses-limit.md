# A dirty bitmap exempted reads from `volume limit`

**Found by** an independent tester (a model) of gateways.

**Symptom.** A client that selected a dirty bitmap read a live volume at full speed.

**Cause.** Its requests are background work, and all background requests skipped the limits, which was meant for
snapshots.

**Fix.** Only a snapshot's requests skip them.

**Test.** `LimitTest.BackgroundReadsOfTheVolumeCountToo`.

**Cost.** An import's comparison with its base now obeys the volume's limits, as its writes do.
