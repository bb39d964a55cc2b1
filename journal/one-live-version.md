# One live version

## Problem

Release 0.4.0 served guests at cluster versions 2, 4 and 5, beside daemons of three older releases. That took a client
ledger, a second wire format and rules for old peers, and had 25 known issues that a finalized cluster lacked. Every
change to the gateway or the node had to work with all of it.

## Decision

Guests are served from version 5 only. Stored clusters of versions 1 to 4 still start, and `upgrade finalize` raises
them to 2, 5 and 6, one step each time.

| Option for the old stores | Result |
| --- | --- |
| A node raises its store when it opens it. | Rejected. Peers adopt a store's version, so one restarted node would finalize a live cluster. |
| Hold back all members below 5, as at version 1. | Rejected. The rise from 2 needs each group to have recovered its torn tails, so those stores would need 0.4.0. |
| Members run, and gateways fence and open nothing. | Chosen. It is one check in the gateway, and one in the manager. |

| Option for stored ledger records | Result |
| --- | --- |
| Drop them. | A former client could write into an attachment that spans the rise to version 4. |
| Refuse to start. | An outage, for a record that may be years old. |
| Convert each ended export's name to a mark without a token. | Chosen. It also refuses a present client of that plain name when it reconnects, which the ledger told apart by its process. |

The manager converts its copy. The gateway applies its own until then, because the manager may be of 0.4.0, or absent.
Both keep the records unchanged below version 5, so that a rollback finds them.

## Wrong guesses

- "Refuse every frame below version 5." The commands and workers of 0.4.0 never raise their process's version before a
  node answers, so they begin each connection with version 1. Those messages have the same layouts, and are still read.
- "The version-5 archives hold what 0.4.0 writes." They were stored 78 commits earlier, before two Protobuf fields and
  several changes to the repository's index. `version-5.1` and `sites-5.1` come from the released commit.

## What stays, and why

- The packed writers of the catalog, and the replication rules for versions 2 and 4, with their tests: a stored cluster
  runs them until its rise, and must finish a revert or a recovery that it has begun.
- `may_hold_any_grant` and its relatives: a catalog backup of version 2 is stored data, and can still be restored.
- `Offer.client_file_path` and an empty `GatewayState.clients`: a gateway of 0.4.0 reads both after a rollback.
