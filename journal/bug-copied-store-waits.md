# A moved store waited, and no command ended the wait

## Who found it

Two independent testers (models) of the [fix for copied stores](bug-copied-store.md).

## How it showed

An operator stopped a node, copied its data directory, and started it at a new address.

| With | Result |
| --- | --- |
| A dead voter, during a move or replacement | `node remove --force` was refused, and advised a salvage. After a whole site was copied, one such group kept every volume down. |
| A voter whose device hung | Writes waited although that node was up, and `status` named no cause. |
| A rollback to 0.2.0 during the wait | The catalog kept the flag. A much later start with one host missing waited again. |

## Cause

A copy waits for every voter, because its original may still run. The only way out declared the awaited voter lost. That is another
statement, which is false for a hung device, and its check has to predict the group's quorum from reports that show no uncommitted
membership. `status` inferred the awaited node from liveness. And only a heartbeat field that 0.2.0 never sends cleared the flag.

## Fix

- `node confirm-move` states what the system cannot know: the original stopped for good before it was copied. It clears the flag,
  and the node registers again. The store is then a moved disk in every rule, so the command needs no check of any membership.
- Each member reports a voter that it waits for. `status` and a refused removal name that node and the command. `status` also names
  every flagged node, since one member that cannot finish its restart check keeps the flag for its whole node.
- The heartbeat now says that the flag is still needed, so a process of 0.2.0 clears it.

| Rejected | Because |
| --- | --- |
| Count more members in the check of a forced removal | It was done once, and the second tester found two further refusals. It cannot help with a hung device. |
| Let a voter with a hung device answer from memory | It forgets the new address in a restart, and then accepts the original. |
| Skip the wait if the copy shows a clean stop | The original can have started again since, without a manager. |

## Test

`ConfirmedMoveTest` and `ConfirmedMoveAfterChangeTest` in `src/sim/scenarios`, and `tests/faults/test_copied_store.py`.

## Cost

One command, and Protobuf fields. A false confirmation can lose writes, like a false `--force`.
