# A gateway did not restart without a name server

**Found by** an independent reader (a model) of the journal.

**Symptom.** A gateway that restarted while no name server answered reached neither its manager nor its nodes.

**Cause.** Its state file has their names, and the cache of their addresses was in memory.

**Fix.** The thread of a lookup writes a changed result to `addresses.cache`. A stored address is used only after the
first lookup has failed or has taken 0.5 s, so a host that has moved is still found at once.

**Test.** `test_gateway_restarts_without_a_name_server`.

**Cost.** One file write for each new or changed name.
