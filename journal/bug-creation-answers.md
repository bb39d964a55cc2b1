# Two creations gave wrong answers

**Found by** independent testers (models) of the API and of the control plane.

**How it showed.** A clone with `if_not_exists` and no size accepted a volume of any size. `CreateSnapshot` succeeded with an
empty message if the snapshot was deleted while the request waited for a gateway.

**Cause.** The size check was skipped for such a clone. The reply was built from the catalog after the wait.

**Fix.** The size is the origin's, so the origin must exist. The reply is built when the snapshot becomes ready. An import now
also meets the tenant's snapshot quota at its start, instead of after its last write.

**Test.** `RequestOrderTest`.

**Cost.** Repeating a clone with `if_not_exists` after its origin's deletion needs an explicit size.
