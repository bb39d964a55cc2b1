# A clean detach made a gateway refuse every new plain name

**Found by** an independent tester (a model) of scale and limits.

**How it showed.** After one `volume detach` of 30 volumes with 600 snapshots each, the gateway refused the plain name of each volume
that was attached later, although no client had ever connected.

**Cause.** Each ended export has a mark until the gateway reports it as clean. Those exceeded their 192 KiB first, and the only
fallback marked all names.

**Fix.** At the limit, the snapshot marks of the volumes that have the most become one wildcard each, until half of the space is
free. The wildcard has no id: a gateway finds no token in it, and would report it as clean while a client runs.

**Test.** `ExportScaleTest.DetachOfManySnapshotsLeavesOtherPlainNamesAllowed` and `ExportMarksTest.ReductionKeepsEveryMarkedNameRefused`.

**Cost and limits.** On that gateway, the snapshots of those volumes need their tokens, or `--forget-clients`.
