# A delayed migration started after its destination's unpublication

**Found by** a review (by a model) of the CSI driver.

**How it showed.** A controller died while it published a volume to a second node. Its request arrived after another controller had
unpublished that node, and started a migration without a client.

**Cause.** The unpublication's abort found no migration and failed, so it left no stamp that could outdate the delayed request.

**Fix.** An abort that names the `unpublished_gateway` succeeds without a migration, and stamps the volume.

**Test.** `test_delayed_migration_does_not_follow_the_unpublication`.

**Cost.** One catalog write for the unpublication of a node that does not have the volume. A manager of 0.3.0 refuses the abort, so
the driver tries it three times and then succeeds, as before.
