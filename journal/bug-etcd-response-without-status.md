# A manager aborted when its etcd member stopped

**Found by** running the manual's catalog restore on three control hosts with TLS. It happened once.

**Symptom.** The members got SIGTERM one after another. One manager exited with the assertion `this->engaged_` of `absl::optional<grpc_status_code>`. No data was affected, and
systemd would have restarted it.

**Cause.** The retry filter of gRPC 1.51 dereferences the status of a response without checking that it has one (grpc/grpc#34683). That the stopping member sent such a response is inferred from
the assertion; no packet was captured.

**Fix.** The etcd channels disable gRPC's retries, which removes that filter. The call then fails with an unknown outcome. `EtcdClient` already repeats reads on the next member.

**Wrong guess.** A `DATA` frame with `END_STREAM` gives an ordinary error. It takes final `HEADERS` without `grpc-status`.

**Test.** `EtcdStoreTest.ResponseWithoutAStatusIsUnavailability` aborted with the same assertion before the fix.

**Cost.** A transaction that races with a member's `GOAWAY` now fails as unavailable, where gRPC resent it. Its caller handles that like any lost connection.
