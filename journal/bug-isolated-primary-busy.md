# An isolated primary answered "busy" for ever

**Found by** an independent tester (a model) of replication.

**How it showed.** One of three nodes lost its links to the others, while the gateway still reached it. After a burst of large writes,
every volume with a primary on it stalled until the partition ended.

**Cause.** The burst used up the node's credit of uncommitted bytes, which only a commit returns. It then refused each write with
`kBusy`. The gateway retried at the same member, and each retry restarted the commit timeout.

**Fix.** `CommitStream` notes its first refusal since the last commit or change of target. After 32 commit timeouts, 1.6 s by default, it
treats the member as failed, and doubles the timeout, up to 4 s. This covers every source of `kBusy`, and the manager's commits too.

The plain commit timeout of 50 ms would turn each overload into a series of takeovers. Releasing the credit on a timer would break
the bound on the backups' reserve.

**Test.** `FailoverTest.ReplacesAPrimaryThatAnswersOnlyBusy` and `FailoverTest.TakeoversBackOffWhileEveryMemberIsBusy`.

**Cost and limits.** The first write of each affected group still waits 1.6 s. A group that an overload starves for that long has a
needless takeover.
