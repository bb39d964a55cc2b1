# A copied store takes part in nothing until it is confirmed

## Problem

In 0.2.1 a [copy](bug-copied-store.md) voted once every other voter had answered it, since those then refuse the original's
address. That failed wherever a voter accepted the original again: at the same address, after a catalog restore, as a
replacement that heard no manager, or after a forced removal. The rule had also grown five guards: a higher vote floor, a flag that
lasted until the floor, unverified spares, their early deletion, and a ten-minute refusal of outdated copies.

## Rule

A file's identity is a hash of its inode number and birth time. The catalog has the identity of each node's **admitted file**. From
cluster version 4 on, the store has it too.

1. The manager refuses any other file, at any address, and changes nothing in the catalog. So no peer learns of the copy.
2. A node whose store names another file starts no member, and does not claim the store's identity, until a manager admits it.
3. `node confirm-move` makes the waiting copy the admitted file. It states that the original stopped for good before it was
   copied. The store is then a moved disk, and its mark is compared as at any start.
4. A restored catalog can name a former file. If the store's start count is above the catalog's, the store's own record counts too.

## Why it is safe

Only an admitted file's members send or answer anything. A second file is admitted only by a confirmation, after which the
first never runs. So one line of states votes, and quorums intersect. No peer's knowledge enters the argument, which is
why the address, a restored catalog and an uninformed replacement no longer matter. Under rule 4, a store names its own file only
after some manager has admitted that file.

Before `upgrade finalize` the store has no record, so rule 2 is absent: a copy stops its members when a manager refuses it, or when one of 0.2.1
admits it with `is_store_copy`. Until a manager answers, its members vote only with every voter's answer, as in 0.2.1.
A flag that such a manager has left in the catalog counts as a missing confirmation. The store names its file only
after an admission, never at a rise of the version, or a copy would admit itself by rule 4.

A copy that was made before the finalization names no file either, as an independent tester (a model) noted. So a node that learns of version 4 while its store names none drops
its members' messages until a manager admits it. Every frame of a finalized peer raises the version before it is delivered. Dropping needs no new argument, and unlike
stopping the members it cannot race with a registration. An original meets this rule only if it restarts during the finalization.

All block devices share one identity, so a file that is written to a device, or the reverse, is a copy too.

A block-level image has the original's identity, and a false confirmation admits two files.
[No protocol covers those](bug-copied-store.md#what-no-fix-can-cover). The checks of a peer's address remain, since they narrow both.

## Options

| Option | Verdict |
| --- | --- |
| Admit the copy, and keep its members from voting | Its address shuts the original out, so a stray copy takes a healthy node away. Every role needs a check. |
| Only the manager checks | A copy at the original's address passes its restart check without a manager. |
| An ordered process identity that peers pass on | It needs no command, but a field in every handshake, and still misses a forced removal. |
| Refuse the copy until it is confirmed | Chosen. 0.2.1 rejected it because a moved store never voted again, before `node confirm-move` existed. |

## Tests

`model/store_copy.pml` fails without each of its five rules. `CopiedStoreTest`, `ConfirmedMoveTest`, `UninformedPeerTest`,
`UninformedMemberTest` and `tests/faults/test_copied_store.py` run the code. The former expected failures each began with a write that an
unconfirmed copy acknowledged, so they now assert that this write waits.

## Cost

Moving a data file to another file system, or restoring one as a new file, needs one command. `node confirm-move --all` covers a
cluster that was copied whole, and `cluster up` confirms such a local cluster itself. Meanwhile the node counts as down, and its copies are rebuilt as usual.
