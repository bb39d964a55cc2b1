# Staging a file system for a reader changed it

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** With SINGLE_NODE_READER_ONLY, the staging mount was writable, and the volume's bytes changed.

**Cause.** The access mode only prevented formatting.

**Fix.** Such a staging mounts read-only, and neither checks nor grows the file system. A writer's staging at its path gets
`ALREADY_EXISTS`; an independent tester (a model) showed that it first succeeded, read-only.

**Test.** `test_file_system_with_an_error_is_read_only_for_a_reader_and_then_expanded`.

**Cost and limits.** ext4 still replays the journal of a file system that was not unmounted, or the reader would miss
synchronized data.
