# An outdated etcd member undid a backup's second restore

**Found by** an independent tester (a model).

**How it showed.** One backup was restored twice, the second time with a control host down. That host's member was accepted when it
returned, and its longer log replaced the restored one.

**Cause.** The etcd cluster's token depended only on the backup, so that the hosts need not communicate.

**Fix.** The token includes a restore number. The command reads the write-ahead logs of the host's present and former data, and skips
each number whose cluster has had a leader. `--restore-number` sets it for hosts without that evidence, and the manual always passes it.

Rejected designs:
- A random token that the first host prints. It is always safe, but the procedure of 0.3.0 would then never reach a quorum.
- Counting every start of etcd as a use. Hosts would disagree after a start without a quorum, as after a restore of the wrong file.
- The revision in etcd's database. It is committed up to 100 ms after the log.
- A higher Raft term. The outdated member's committed entries would still contradict the new ones.

**The default was still unsafe** on a host that had lost its data, or had missed the first restore: it took number 1 again. Such a host has the
same inputs in both restores, so it computes the same token, and etcd compares nothing else. No default can therefore be both safe and equal on all
hosts. The option is now required if etcd has several members. Requiring it only of hosts without data was rejected: a host whose etcd has
restarted empty has data too, and a drill would pass with a command that the real loss refuses.

**Test.** `test_etcd_member_that_missed_a_second_restore_is_refused`.

**Cost and limits.** The command parses three fields of etcd's log, and fails if it cannot read a new one. The command line of 0.3.0's procedure
is refused with three control hosts, and the error says what to add. A reused number is noticed only by a host that has that restore's data.
