# Two open bugs of objects that backup jobs share

**Found by** an independent tester (a model) of the last backup fixes. Neither has had an attempt at a fix.

| How it shows | Cause | Expected failure |
| --- | --- | --- |
| A group's backup reuses one member's backup, which is then lost. A keep count removes the other members of the last whole cut. | `reuse_base` does not add the reused backup to the commit, and the keep count checks only the commit's members. | `test_keep_count_retains_a_cut_after_the_loss_of_a_reused_member` |
| A worker is paused while it writes an entry of a directory's index. Other first backups of that shard fail. It is a regression of the index. | Index keys are shared between attempts, and the writer holds a lock on the partial file. | `test_paused_worker_blocks_no_first_backup` |
