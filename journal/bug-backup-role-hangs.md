# The role backup hung in one command, and could not use the exporter

**Found by** an independent tester (a model) of keys and certificates.

**How it showed.** `snapshot usage` never returned, and the exporter refused the certificate.

**Cause.** The measurement commits a barrier, which a node denies to that role by closing the connection. The exporter's list of roles
lacked it.

**Fix.** The command refuses the role at once, since allowing commits would let it change a group. The exporter accepts it, as a client and
as its own credential.

**Test.** `test_snapshot_usage_returns_for_the_backup_role` and `test_backup_role_scrapes_the_exporter`.
