# A node's inventory could exceed its frame

**Found by** the measurement of limits.

**Cause.** The answer for a merge lists every snapshot of every copy in one message, which passes 64 MiB at about 7 million pairs. That node then never answered.

**Fix.** The manager requests 256 copies at a time. The parts need not be one instant: the answers of different nodes are not either.

**Test.** `InventoryTest`. **Cost.** A round trip for each part. It needs the node and the manager of 0.2.1.
