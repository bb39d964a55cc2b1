# A standby selected the wrong lineage

**Found by** an independent tester (a model) of standbys.

**How it showed.** In a planned switchover, the demoted volume was overwritten with an unrelated cluster's volume of the same name. A new standby
followed the deleted predecessor of a restored volume. Neither had an error.

**Cause.** The only other cluster with backups counted as the source. A cluster's lineages were ranked by snapshot times, which a restore preserves.

**Fix.** Lineages are ranked by volume id. A demoted volume with backups of its own follows only a cluster that shares a snapshot with it, or that the
operator has named; `demote` can be repeated for that. An overdue standby looks for a newer lineage, and reports it. That listing reads
a directory with every lineage, so other polls omit it.

**Tests.** `DemotedVolumeWithBackupsFollowsOnlyARelatedOrNamedCluster`, and `test_standby_follows_the_newest_volume_of_a_name_and_reports_its_successor`.

**Cost.** Once the other site has pruned the common snapshot, `demote` needs `--source-cluster`. A manifest has no other evidence of its origin.
