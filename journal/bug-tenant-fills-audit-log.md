# A tenant could fill the audit log's disk

**Found by** a code review.

**Cause.** Every request and denial adds a line, and no change runs without its line. So one credential could stop all changes, and etcd with them if it shares the disk.

**Fix.** The last 256 MiB are a reserve, of which a credential other than an administrator's gets 1 MiB. A rate limit was rejected, since any rate fills the disk in the end.

**Test.** `AuditReserveTest`, of the rule alone. **Cost.** With the disk that full, a busy tenant is refused sooner than before.
