# Replacing the control hosts lost the rotated keys

## Problem

`key rotate` created a key file on the leading manager, and the operator copied it to the other managers. Every recovery starts from the
deployment directory, which nothing had updated. After the three control hosts were replaced one after another, with `status` at `ok`
throughout, a volume created since the rotation could not be attached: `lacks the wrapping key`. Its backups were lost too.
`test_key_recovery.py` reproduced that on b27e0c05, with the rotation done as that build's error message demanded.

## Decision

**A wrapping key becomes current only once it is durable in the deployment directory and on every manager.** Managers only read key files.
The command adds the key to each control host's directory in the deployment directory, and names it in its request. The leader accepts that key
alone, once all managers report it. So a rotation waits for a manager that is down.

Only this option was built.

| Option | Hosts replaced | All control hosts or the site lost | Verdict |
| --- | --- | --- | --- |
| Managers copy keys from each other | Safe, if each waits for that | Lost | Needs a protocol that carries wrapping keys, and covers one case. |
| Derive each key from the first, or store it wrapped by its predecessor | Safe | Safe, with any copy of the directory | Whoever has a leaked file gets every later key, so a rotation would protect nothing. |
| Derive each key from a secret that stays in the deployment directory | Safe | Safe, with any copy, after a command that derives them again | A rotation could not answer a leak of that directory, which has the same keys. |
| **Create the key in the deployment directory** | Safe | Safe | Keys flow one way, as certificates do. |

## What remains

A copy of the deployment directory from before a rotation lacks its key, as it must if a leaked copy is to become useless. The first
run of the command stops before any data depends on the key, and says to update that copy. A host that is installed from an outdated one makes
`status` `degraded`, and a rotation from it is refused.

A key that an abandoned rotation left is used by the next one. After a leak, rotate twice.
