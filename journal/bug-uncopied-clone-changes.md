# A change query omitted a clone's uncopied blocks

**Found by** independent testers (models) of backups and of the control plane.

**Symptom.** One node started on a disk that was saved during a clone's copy. A full export of the clone's snapshot then
omitted data and passed `verify`, and `snapshot abort-import` zeroed blocks of the clone.

**Cause.** The manager refuses such commands until the copy has ended, but one member can be behind the catalog.
`make_change_query` checked that member's gaps and not its base cursor, so it reported uncopied blocks as holes. Data and
allocation reads check both.

**Fix.** A member refuses a query without a base for blocks beyond its base cursor, and the client asks another member.
A query with a base needs no check, because base versions are older than every snapshot. Refusing it too would stall the
dirty bitmaps of copying clones.

**Test.** `CloneChangeTest.QueryWithoutABaseIsRefusedForUncopiedBlocks`.

**Cost.** None. A stream that was exported wrongly cannot be recognized; export it again.
