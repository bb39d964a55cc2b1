# A small file system volume lost synchronized files

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** A volume was formatted at 4 MiB and expanded. Its node crashed after an fsync. After the next staging, new
files reused the saved file's inode and blocks.

**Cause.** `mkfs.ext4` omits the journal below 8 MiB, and the driver never ran `e2fsck`.

**Fix.** Each writable staging runs `e2fsck`: with `-y` if there is no journal, because an ordinary crash then leaves damage
that `-p` refuses, and otherwise with `-p`. It runs only if the primary superblock is ext4's, so it cannot revive a backup
superblock under other data. An expansion synchronizes the device. New file system volumes get 8 MiB if their limit allows.
Refusing small volumes would have made existing ones unusable.

**Test.** `test_file_system_without_a_journal_keeps_a_synchronized_file` and `test_file_system_volume_has_space_for_a_journal`.

**Cost and limits.** The image needs `e2fsck`. Staging checks the whole file system after a recorded error, or after a crash
without a journal, and fails if `e2fsck -p` needs an operator.
