# One unreadable manifest blocked the restores of all volumes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A corrupt manifest on btrfs gave EIO. `backup list`, `restore --all`, `restore --id` of another backup
and `prune --id` all failed.

**Cause.** EIO counts as an outage, and each of these jobs read every manifest of its lineage or shard.

**Fix.** The caller of a listing decides which unreadable objects count as damaged. Each is read twice.

| Job | Accepts |
| --- | --- |
| `list` | Any manifest or tombstone, while the marker is readable. It warns of the backup, and `restore --all` fails at its end if that may hide a volume. |
| `restore --id` | Any other manifest, and a tombstone while the marker is readable. |
| `restore` by name | Such a tombstone. From its fourth attempt, an unreadable manifest makes it fail with the `--id` to confirm. |
| `prune --id` | The named manifests, unless the store reports a lock or is unavailable. |
| `verify`, other prunes, backups | Nothing, so a transient error never makes them skip a backup. |

**Test.** `AttemptTest.UnreadableManifestBlocksNeitherAListingNorACommandWithAnId` and
`UnreadableTombstoneBlocksNeitherAListingNorARestore`.

**Cost and limits.** After two transient errors, `list` warns of an intact backup, or shows a removed one whose objects
remain. An unreadable tombstone still stops its volume's backups and prunes: replacing it after a transient error would
discard its record of the kept backups.
