# A file system could not be expanded after one failed journal write

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** The cluster was full for a moment, so ext4 aborted its journal. Every later NodeExpandVolume failed, and no
new pod could start.

**Cause.** Linux refuses an online resize while the superblock has its error flag, which only `e2fsck` clears.

**Fix.** [Staging runs `e2fsck`](bug-small-volume-without-journal.md).

**Test.** `test_file_system_with_an_error_is_read_only_for_a_reader_and_then_expanded`.

**Cost and limits.** The volume must be staged again first, as it must to become writable.
