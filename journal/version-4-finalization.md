# Version 4, and clusters of older releases

**Problem.** Eight known losses and wrong answers needed a daemon of 0.1.0 or 0.2.0, or something that one had left. This release
drops their protocols, but their stored data must open. Stores had taken version 3, so the cluster version goes from 2 to 4.

## A stopped cluster of version 1

| Option | Verdict |
| --- | --- |
| Keep serving at version 1 | It keeps five branches in replication, and the loss of suspended entries that they cause. |
| A node raises its store when it opens it | Peers adopt a store's version, so one upgraded node would finalize a live cluster of 0.1.0. |
| The manager raises the catalog when it loads it | The same, from one upgraded manager. |
| Nothing serves until `upgrade finalize` | Chosen. It raises 1 to 2 once no older daemon is connected. |

That step cannot require every node, since no node has registered and none can be removed. An absent node of 0.1.0 is refused
when it returns, like one that was partitioned. The step to 4 is separate, because its checks need running members. The request
names its target, or a retry after a lost reply would take both steps.

A manager ignores an older daemon instead of refusing it. A refused daemon exits, so upgrading the managers of a 0.2.0 cluster by mistake would
have stopped every disk. Releases 0.2.0 and 0.2.1 both announce version 2, so the release name tells them apart. Data connections carry no name.

## Checks before version 4

| Check | Ends |
| --- | --- |
| No member has a tail that 0.2.0 may have torn, a removed torn entry of 0.1.0, or a pending repair | The cases in which a tear and a corruption look alike |
| Each group has had three complete voters on three hosts, and no retired one | Two voters on one host; a cut term history |
| Every gateway is registered with this release | Grants that 0.2.0 issued without a record |

On 400 hosts some group is always moving, so the leader remembers each group that has passed. It forgets them when it sees a node of the
previous release, or loses the election. The first check is cheap and can become false again, so it applies at the moment of the rise.

## Cost of the fixes of version 4

`bench storm --no-baselines` with TLS on 32 idle EPYC cores, three alternating runs each. No byte was wrong, and the ranges overlap.

| | 10ab197 | cdd6937 |
| --- | --- | --- |
| Idle write p99, ms | 1.93, 1.79, 1.85 | 1.94, 2.05, 1.84 |
| Storm write p99, ms | 2.16, 2.10, 2.14 | 2.33, 2.03, 2.13 |
| Rebuild write p99, ms | 3.11, 2.47, 2.26 | 2.66, 2.30, 2.36 |
| Late writes per million, idle | 1, 2, 468 | 2, 1,014, 89 |
| Late writes per million, storm | 496, 112, 153 | 51, 231, 59 |
