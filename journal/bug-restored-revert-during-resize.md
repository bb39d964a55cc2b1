# After a catalog restore, a revert that overlapped a resize never ended

**Found by** an independent tester (a model) of the core. It was a regression of [allowing that overlap](bug-resize-blocks-promotion.md).

**How it showed.** The catalog's backup had a revert during a stalled resize. After the restore, the volume stayed `reverting`, and `status` was `ok`.

**Cause.** The merge made the resize's groups ready. The record's revert had passed its fence, so those groups never got it, and never reported its end.

**Fix.** A merge that adds ready groups to a reverting volume makes the fence pending again. The other groups get the same fence a second time, as after a failover.

**Test.** `RestoreStalledResizeTest`.

**Cost.** None.
