# `backup restore --all` omitted volumes, and succeeded

**Found by** three independent testers (models), of backups and of the operator's tools.

**How it showed.** It omitted a volume when SeaweedFS's filer restarted during the listing, and one whose directory was
a symbolic link. It restored half of a consistency group after a prune had removed the other half.

**Cause.** It trusted one listing, and ignored `group_volume_count`. A directory's listing skipped links that writers
follow.

**Fix.** It uses the union of two listings, and fails after its restores if a group is incomplete. The listing follows a
link in place of a lineage's directory, and fails on a dangling one.

**Test.** `test_restore_of_all_volumes_lists_an_unindexed_lineage_twice`,
`test_group_recovers_from_lost_bases_and_its_partial_restore_fails` and
`DirectoryStoreTest.ListsWhatItHasWrittenThroughALink`.

**Cost and limits.** The listing takes twice as long. For a volume that both listings omit, see
bug-repeated-short-listing.md. The command also fails for a snapshot that only some of a group's volumes ever had.
