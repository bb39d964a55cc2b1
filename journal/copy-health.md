# One definition of a copy that counts

## Problem

Each planner judged a copy by its node's heartbeats and its last report. A hung device sends heartbeats but no new report, and a
blocked data port changes neither while its groups are idle. With six nodes:

| Fault | Release 0.2.1 | Now |
| --- | --- | --- |
| A blocked port, and a second failure 100 s later | The balancer kept filling that node, and the volumes stalled | No copy placed there, no stall, and `status` names the node in every sample |
| A hung device with 24 idle copies | Not rebuilt, with `degraded_group_count` 0 | All rebuilt |
| A forced removal beside a hung device | Removed a needed copy | Refused until the rebuild |
| Two hosts stop 0.3 s apart | The causes named only healthy nodes | All 14 causes name a node that is down |

## Design

`assess_member` has two more conditions. `kFaulty` follows from `NodeState::fault`, and `kNonVoter` from the newest membership
that any member has applied. Relying on a member needs `is_voting()`. Attempting a commit needs only `may_acknowledge()`: a device that
fails every read can still commit the replacement of a dead voter.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Who decides reachability | All assigned observers must fail to reach the node | A majority: if a third of the nodes is cut off, 21% of the others have three of five observers there. The group's own voters: needs pings between all nodes. |
| Is a faulty node down | No, only its members are | Down nodes are disconnected, and a hung one cannot register again, so `status` would lose the cause. |
| When is it replaced | After a third of `member_timeout`, like a slow node | At once: a controller reset of a few seconds would start a rebuild. |
| How a move's target shows that it works | It stores its member, and the manager has it exchange pings with the voters | A learner in the log: exact, but a change of the protocol and its model. The slow-node prober: about 2 s for each move. |

A fault that begins after the pings is a new failure, and cancels the move once it is detected. Below cluster version 4 only the
periodic pings count. The members of a faulty node are deleted only after the fault, because an eviction gives them their vote back.

## What the checkers found

`status_checker` and `decision_checker` read the stores and etcd, and use no report.

- A new leader counted an unreachable node for 3 s, in about 10 of 300 long runs. The verdict is now in the node's record.
- An observer that restarts omits a peer for 300 ms after its first ping. That cleared the verdict, and in one run a working voter lost its
  vote to the blocked node. An observer now counts only 1.5 s after its last absence.
- A new leader committed an unverified move if the original's node had not reported yet (1 of 600 runs). It now waits.

The checkers were wrong five times. They missed a fill that ended between their last sample and a crash or a status. They charged a new gap to the age of an
earlier failure, and expected a blocked port to be found while no other node ran. They also took an eviction for a dropped copy when a rebuild followed within one sample.

The first long rounds kept the load running, which exceeded the time limit of a seed. They now have idle periods. Two of those runs had also filled the metadata of a hung
node's small store: it keeps appending fences and snapshot updates, which are never refused, and cannot apply them. Its idle groups then refused every write, because a backup's space
counts until it lags. Such a node now announces no lack of space. The growth itself is open, and lasts until the node is replaced or its device resumes (`UnreplacedHungDeviceTest`).

With `unverified_move` seeded, the decision checker fails at seed 12 of `--feature partial_failures`. With `faulty_copy_counts`, the status checker fails 5 of the first 8.

## Limits

This version counted [a node that cannot open connections](bug-outgoing-connections.md), and an idle
[device whose writes hang](bug-hung-writes.md).
