# A small file system volume lost synchronized files

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** A volume was formatted at 4 MiB and expanded. Its node crashed after an fsync. After the next staging, new
files reused the saved file's inode and blocks.

**Cause.** `mkfs.ext4` omits the journal below 8 MiB, and the driver never ran `e2fsck`.

**Fix.** A writable staging runs `e2fsck -y` if there is no journal, because an ordinary crash then leaves damage that `-p`
refuses. With a journal it mounts first, and runs `e2fsck -p` only after a recorded error. It runs only if the primary superblock is ext4's, so it cannot revive a backup
superblock under other data. An expansion synchronizes the device. New file system volumes get 8 MiB if their limit allows.
Refusing small volumes would have made existing ones unusable.

The first version ran `e2fsck -p` before every mount. An independent tester (a model) then lost synchronized files in a full
cluster: e2fsck empties the journal although the writes of its replay have failed, whereas the kernel fails the mount.

**Test.** `test_only_the_kernel_replays_a_journal`, `test_file_system_without_a_journal_keeps_a_synchronized_file` and `test_file_system_volume_has_space_for_a_journal`.

**Cost and limits.** The image needs `e2fsck`. Staging checks the whole file system after a recorded error, or after a crash
without a journal, and fails if `e2fsck -p` needs an operator.
