# A restore ended exports, renamed one, and forgot an import's base

## Who found it

Independent testers (models) of the operator's tools and of clients.

## How it showed

- With two nodes briefly down at a restore, an attached clone of a newer, detached volume got `EIO` for good. So did a newer volume on a 0.2.0 gateway.
- With the same nodes down after a resize, `abort-import` zeroed a volume instead of returning it to its base.
- A second restore, from a newer backup, renamed a volume that was attached as `recovered-NUMBER`.
- `volume migrate --finish` succeeded for a migration that had been aborted since the backup.

## Cause

- The merge could not list the volume, but the leader admitted its gateway, and sent a full assignment without it.
- The first merge adopted the import's version before its base had a record. The second skipped the import.
- The gateway's name counted only if the catalog had none.
- The merge raised the grant, and any grant other than `grant_without_handover` meant a handover.

## Fix

The leader leaves such a gateway's registration undecided while two nodes that missed the merge are still
down. Listing the exports to keep in the assignment would not have helped an old gateway, and the name could
meanwhile be attached again. A merge that follows an incomplete one binds a missing base. The owner's name for
a volume precedes the catalog's. After a merge, only the handover's own grant counts as a handover.

## Test

`RestoreAttachmentTest`, and two cases of `CatalogMergeTest`.

## Cost

That gateway counts as down, and gets no new attachment, until the nodes return or are removed. After a
restore, a repeated `--finish` fails if the volume was resized since its migration.
