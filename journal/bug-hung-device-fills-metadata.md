# A node with a hung device filled its metadata

**Found by** the simulator, in about one of 6,000 seeds.

**How it showed.** Under continuous administration, a node reached its metadata limit within 2 to 10 s of its device's hang. It then refused writes, and the manager
refused snapshots and new volumes for its sake.

**Cause.** A backup never refused a fence or a snapshot update, because a takeover or a replacement may wait for one. But it applies only durable entries, so they
accumulated in its log.

**Fix.** A backup refuses a new control entry while its log has an entry that is not durable, and its device's delay is 500 ms or more. It could not have acknowledged
that entry before the older one. Its primary treats the refusal like that of a write, and later sends the entries or its state.

**Test.** `UnreplacedHungDeviceTest.ControlEntriesDoNotFillItsMetadata` was the expected failure. Seeds 330008960 and 330016898 failed just before the fix, and pass with it.

**Cost.** On a device that is overloaded to that delay, a control entry can be sent twice.

## A regression: a snapshot ended the spare's coverage

An independent tester (a model) hung the devices of both backups, and deleted a snapshot. No later write was acknowledged. A backup confirms a hedge from memory, but only after each earlier entry.
An independent reading (by a model) had checked the refusal only for safety.

The refusal now also needs the metadata or the maps' memory to be above three quarters of their limit, and the member to have no uncommitted hedge.
`SpareCoversTwoHungDevicesAfterASnapshotUpdate` fails without that. Above that usage, two control entries that precede the first write of such an outage still delay it until a device returns
(`SpareMetadataTest`, an expected failure). A leader sends a group no second snapshot update before the first has committed, so that test also restarts the manager.
