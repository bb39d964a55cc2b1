# A file system without a journal could lose a file after fsync

**Found by** a review (by a model) of [an earlier fix](bug-small-volume-without-journal.md).

**How it showed.** Background writeback ran between a write and its `fsync`, and the node crashed. The file lost its
contents.

**Cause.** Writeback copies the inode to its buffer, and marks it clean. `ext4_fsync_nojournal` (`fs/ext4/fsync.c`) then
returns without writing that buffer.

**Fix.** No writable mount lacks a journal. A writable staging adds one of 4 MiB with `tune2fs`, which needs 8 MiB free. If the volume
has been expanded, it first grows the file system by up to 32 MiB. Otherwise it fails, and names that remedy. `tune2fs` writes the superblock
last, and `e2fsck -f` precedes it, so an interrupted attempt is cleaned up. Nothing below 8 MiB is formatted.

The first fix mounted such a file system with `sync` instead. Writeback could still run within a `write` call, or before an `msync`.

Rejected without a trial: blocks of 1 KiB fit a journal into 2 MiB, but help no existing volume, and stay after every
expansion. A smaller journal is impossible, since the kernel needs 1,024 blocks. Growing the volume at its publication would exceed the
requested limit, and a node's reboot stages it again without a publication.

**Test.** `test_small_file_system_is_read_only_until_it_gets_a_journal` and `test_small_volume_is_not_formatted`. No test
provokes the writeback.

**Cost and limits.** The image needs `tune2fs`. The pods of a small volume from 0.3.0 do not start again until it is expanded; the changelog has that step.
A read-only staging still works, and an existing mount stays as it is.

`tune2fs` was killed before each of its four block writes on an image, and each repetition left intact files. It writes the
superblock in pieces, as `e2fsck` does, so a kill between those leaves a wrong checksum that needs an operator.
