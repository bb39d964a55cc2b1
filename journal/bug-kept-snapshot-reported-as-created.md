# A snapshot that already existed was reported as created

**Found by** a model's comparison of the manual with the promises.

**How it showed.** After further writes, `snapshot create disk@s --if-not-exists` printed `created snapshot disk@s`. That snapshot lacked
those writes. `--resume` did not say that it had skipped volumes.

**Cause.** The reply described an accepted snapshot like a new one.

**Fix.** The reply names the accepted snapshots. The command line leaves them out of `created` and says that it has kept them, and the API sets
`is_preexisting`. A leader of 0.2.0 does not tell, so the command first lists a single snapshot. Presuming that it existed misreported new ones, as a tester (a model) showed.

**Why the promise holds.** It relates a snapshot to the request that took it. With these options a user asks for no new snapshot where one exists, and without
them the command fails. Replacing the snapshot would break its immutability, and failing after a later write would make the options useless for an attached
volume. A command that fails may leave its snapshot, because a lost reply cannot be told from a lost request. That snapshot was cut after the request began, so
it has every earlier write, and without an acknowledgement it has no upper bound. A repetition with the same request id is the same request.

**Tests.** `AcceptedSnapshotIsReportedAsExisting`, and `tests/e2e/test_delayed_commands.py`.

**Cost.** A script that expected an existing snapshot under `created` finds an empty list.
