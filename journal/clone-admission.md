# Clones that cannot fit

**Problem.** On five nodes of 256 MiB, 40 clones of 32 MiB were accepted. Their copies stopped at 85%, one host's rebuild took the others over 90%, and every
snapshot was refused.

**Decision.** A request is admitted as a whole, before its first volume exists. Its clones, the remainder of unfinished clones and unfinished
rebuilds must stay under 85% without the largest host. All of that follows from the catalog and the reports, so a new leader needs no stored reservation.
The limits on volumes and groups also apply to the whole request.

| Rejected | Why |
| --- | --- |
| Reserving a rack | With three racks, clones would be refused at 57%. A rack's rebuild stops at 85% by itself. |
| Exempting small requests | An orchestrator creates its 200 clones one at a time. |
| Reserving a host also while one is down | The first version did, and refused any clone above 51% on five hosts, just when operators clone to recover data. A reading by a model found it. |

**Cost.** Members report one size for a volume and all its snapshots, so an early snapshot of a volume that has grown is overcharged. An exact size needs a scan, or a counter for each snapshot in the store.

**Stale sizes.** The first version still admitted 40 clones of an origin that had been written a moment before, because a size reaches the manager up to 2 s late. Its tests had set the
sizes in fake nodes and waited. Admission now asks the origin's voters for a report (`SizeQuery`), which takes one round trip, or waits 2.5 s below cluster version 4. A report with every snapshot would
have cost 288,000 more each night, and still raced with the clone request.
