# An explicit catalog restore

## Problem

A leader merged its catalog only if some report was newer. With the right processes silent, a restore equals a failover, and each rule had to guess. Seven known issues came from that.

## Writing the marker

| Option | Verdict |
| --- | --- |
| Write it after etcd has started | A manager can lead first, and the step can be forgotten, as the deletion of the leader's key was. |
| Store etcd's cluster id in the catalog, and restore under a new one | Backups of 0.2.1 have no id, so an upgrade would look like a restore. |
| Copy the records into a running etcd | It takes many transactions, and etcd must be rebuilt first anyway. |
| Edit the backup before etcd serves it | Chosen. A temporary etcd on a private Unix socket takes the marker, and its snapshot is restored. |

The marker is `is_restoring`, which 0.2.1 obeys too. It has no time, because the three members must start with identical data; the merge supplies the time. The cluster token is a hash of the
backup's leader record, so a member with another backup, or without the marker, cannot join and diverge.

For a backup below version 4, the command also deletes the leader's key, which makes every silent process suspect. At version 4 that would only cost: every grant and clone has left evidence, and a suspect gateway's fence pauses every guest.

One mistake was caught before it ran. The leader raised the cluster version from a node's registration before it asked for a merge. With the marker no leader runs first, so the merge would have read
version 4 marks as those of version 2. The merge now adopts the version itself, and a node with a higher version is evidence of a restore.

## Each issue

Each has a test that failed before its fix.

| Issue | Fix | Needs the command |
| --- | --- | --- |
| `gateway fence` missed a volume that only silent nodes held | The fence of a gateway that the leader has never heard fails while nodes on two hosts have not reported. | No |
| Grants and clones of a rolled-back 0.2.0 | The command deletes the leader's key. | Yes. Without it, [every input equals that of a failover](bug-reissued-grant.md). |
| A schedule repeated a run whose snapshot was deleted | The merge notes a new epoch that has no snapshot, and the run is reported as not taken. A run that was merely due during the outage is still taken. | No |
| A snapshot that was unfinished in the backup, and deleted since, came back as ready | Found by a second test for the previous row. A group that has passed its epoch without it is now evidence. | No |
| A clone of a deleted snapshot counted as finished | It is `failed` unless three members prove that it can be removed. | No |
| Two disks on old images detached a live volume | Without a merge, a volume counts as deleted only if no voter can have a copy. | No |
| A deleted volume stayed attached to a gateway that missed the deletion | After a merge that found no quorum, an open export no longer shows that the volume exists. | Yes |
| An older limit came back | The flag that prefers the catalog's limit is dropped, unless that gateway had missed an earlier merge. | Yes |

An independent tester (a model) found two more. Another cluster's backup made the command wait without a cause, which `status` and the command now name. And a clone that
may have finished was `failed` while its nodes were down, with the advice to delete it; it is now `unknown`.

## Costs

- If a gateway and the leader fail together while two hosts are down and not removed, `gateway fence` takes the listed volumes at once, but needs `--force` to report success. Applying the rule only after the command
  would avoid that, and was rejected because the default must be safe.
- After a restore without the command and without a merge, a deleted volume stays attached while a voter is down or has a stale copy. The first version waited for any silent node, which the tester showed to be needless. That state equals two rolled-back disks, and a stall is the smaller error. Two tests of it now use the marker, and `UnmarkedRestoreTest` is the expected failure.
- The command always causes a merge, so schedules always pause their retention.
- The hosts share nothing but the file, so a second restore of one backup has the same token. A member that missed it is not refused, as with etcd's own procedure.

## The gate

`RestoreGate` replaces the six guards of `AdminTask`: a task names its action, and the gate chooses the waits. `AdminService` does not apply it before every task, because a task needs it only in the poll in
which it acts. A repeated attach or a forced detach would otherwise wait for a quorum that it does not need. So a new task can still omit the call.
