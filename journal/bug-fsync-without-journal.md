# A file system without a journal could lose a file after fsync

**Found by** a review (by a model) of [an earlier fix](bug-small-volume-without-journal.md).

**How it showed.** Background writeback ran between a write and its `fsync`, and the node crashed. The file lost its
contents.

**Cause.** Writeback copies the inode to its buffer, and marks it clean. `ext4_fsync_nojournal` (`fs/ext4/fsync.c`) then
returns without writing that buffer.

**Fix.** A writable staging adds a journal of 4 MiB with `tune2fs` once 8 MiB are free. `tune2fs` writes the superblock
last, and `e2fsck -f` precedes it, so an interrupted attempt is cleaned up. Until then the mount has `sync`, with which
each write saves its inode before it returns.

Rejected without a trial: blocks of 1 KiB fit a journal into 2 MiB, but help no existing volume, and stay after every
expansion. Refusing a writable staging would stop the pods of existing volumes.

**Test.** `test_small_file_system_is_synchronous_until_it_gets_a_journal` checks the journal and the option. No test
provokes the writeback.

**Cost and limits.** The image needs `tune2fs`. Without a journal, writes are synchronous, and each staging checks the
file system. Writeback can still run within a `write` call, or before an `msync`; the README lists that.

`tune2fs` was killed before each of its four block writes on an image, and each repetition left intact files. It writes the
superblock in pieces, as `e2fsck` does, so a kill between those leaves a wrong checksum that needs an operator.
