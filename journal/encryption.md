# Encryption with a key for each volume

## Problem

`grep` found a written card number in three stores and in a backup stream, also after the volume's deletion.

## Decisions

The options were compared by reasoning, unless a row has numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do a gateway's keys survive its process? | System V shared memory with `SHM_LOCK`: 16 KiB for 224 keys. | A tmpfs file can be swapped while no process maps it. The kernel keyring allows a user 200 keys and 20,000 bytes by default. |
| How does a gateway get a key? | It names the missing ones in its heartbeat, and the manager unwraps each without a cache. | In the assignment: that is saved in the state file, and a slow provider would delay every other update. |
| What do transfers read? | Ciphertext, with the size rounded up to a block. An import converts records only if the two keys differ. | Plaintext: every worker would need keys. |
| May a worker get the key of a volume that it restores? | No. So an unencrypted backup restores unencrypted, and a restore for another tenant shares the key. | It could create that volume with any wrapped key, and so have every key unwrapped. |
| How is a manager with wrong keys stopped? | It must unwrap the catalog's reference key before it wraps one. | A check at its start: a manager must lead and repair while Vault is down. |
| A clone for another tenant | Refused, with the export and import command that copies it. | Nodes copy a clone, and have no key. |
| Core files | `PR_SET_DUMPABLE` in each process that has had a key. | `MADV_DONTDUMP` misses OpenSSL's key schedules, messages and registers. The kernel ignores `RLIMIT_CORE` for a pipe. |

## What failed

- The first key file had one line for each wrapping key. Certificate renewal copies the deployment directory over
  `/etc/steadydisk`, which would have replaced it with its version from before a rotation, and lost every newer volume.
  A review found that. Each key now has its own immutable file, named after its id.
- That file's directory lock also deadlocked `cluster up`, which holds the same lock.
- Rotations created their keys on a manager, which [lost them](bug-rotated-keys-lost.md).
- Only a rotation waited until every manager had the key. The first volume could thus depend on one host's file.
  Both now use `ProviderComparison`.
- A reload's successor waited without a timeout for a key that its predecessor lacked.
- The store's account omitted the wrapped key and the check values: 20 bytes for each replica, and up to 133 for the key. Placement's
  estimate for a new replica then still omitted the key. It now includes one for every replica, encrypted or not: 584 bytes instead of 448.
- All 8 first simulator seeds failed, because the durability checker looks for plaintext labels on the disks. XTS encrypts
  each 16-byte label by itself, so the checker now also looks up their ciphertexts. 120 of 120 seeds pass.

## Cost

OpenSSL 3.0 alone needs 1.0 to 1.6 µs for a block. `bench storm --encrypt` has no series of alternating runs yet, so the
target of 1.1 times the write p99 is not established.
