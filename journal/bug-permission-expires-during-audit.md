# A tenant cloned a snapshot that was never shared

**Found by** an independent tester (a model) of the clients.

**How it showed.** A tenant had cloned a shared snapshot, which its owner later replaced by a private one of the same name. The tenant
repeated its `CreateVolume` together with the request that evicted the id's record, and got a clone of the private snapshot.

**Cause.** The manager authorized the request as a repetition, and then waited for the audit log. The record was erased meanwhile, so the
request ran as a new one. A snapshot that was unshared or replaced during that wait passed in the same way.

**Fix.** The manager authorizes again after the audit, in the step that plans the request. That step binds the origin by its id.

**Rejected.** Marking a request as replay-only would miss the unshared snapshot.

**The same mistake elsewhere.** Sharing and repetition are the only state that the manager's policy reads. A worker's attempt is checked after
the audit, and a gateway does not wait for its audit log. A clone that is already planned can still finish after `snapshot unshare`, but only
from the snapshot that was shared.

**Test.** `AuditedRequestTest`.

**Cost.** An audited change is authorized twice. A late denial is logged as requested, denied and failed.
