# A new leader stalls on a substitute that shares the replaced voter's host

**Found by** the simulator, once upgrades were combined with lost hosts. The upgrade is not needed. An independent tester (a model) found the same with
three hosts, when one failed together with the leader during the drain of a device.

**How it showed.** After a host loss, `volume detach --force` and `snapshot create` timed out until the host returned, although every group served.

**Cause.** The manager had planned to replace a late voter by a member on another node of the same host. Before that committed, a second voter's host was lost and
the leader changed. The late voter returned. The new leader then had no way forward:

- It confirms a volume's record once two of the catalog's voters have reported a membership. The substitute has none, and the retired voter does not count.
- It commits a membership only if it knows that every voter was created, which it cannot know of the lost host.
- It cannot reinstate the retired voter for the lost one, because of the shared host. Cancelling the substitute needs both other voters.

**Wrong guess.** The seed's log shows unreadable journal blocks on the substitute's node. They are the simulator's injected read errors, and every group had recovered.

**Fix.** A voter of the committed generation has been created, since its membership would not have been committed otherwise. Each generation appends at most one
voter, so the generations tell which voters those are. The leader relies on that only for a node that has never reported to it. It thus commits the change, as
the former leader would have, and the substitute then reports a membership.

**Tests.** `SameHostSubstituteTest` and `test_snapshots_succeed_after_a_host_fails_during_a_drain`.

**Cost.** None.
