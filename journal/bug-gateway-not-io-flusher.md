# The gateway was no I/O flusher

**Found by** a reading (by a model) of the CSI driver.

**How it showed.** It was not reproduced. Under memory pressure, an allocation of the gateway can wait for writeback to a kernel
NBD device that it serves. At a shutdown, it could stop before kubelet.

**Cause.** It did not set `PR_SET_IO_FLUSHER`, and its unit was not ordered before kubelet.

**Fix.** It sets the flag before it starts any thread, and logs a refusal. The unit has the order and the capability.

**Test.** `test_gateway_unit_is_ordered_before_kubelet` and `test_gateway_is_an_io_flusher`. The test machine lacks
`CAP_SYS_RESOURCE`, so only the refused call has run.

**Cost and limits.** The gateway keeps `CAP_SYS_RESOURCE`.
