# `catalog restore` failed on quoted values in `etcd.env`

**Found by** an independent tester (a model) who followed the manual. `etcdctl member add` prints its settings with quotes.

**Cause.** The command took the text after `=` literally, whereas systemd removes quotes and surrounding spaces.

**Fix.** It removes both. Escapes and continued lines are still not interpreted.

**Test.** `test_catalog_restore_reads_quoted_etcd_settings`. The fix costs nothing.
