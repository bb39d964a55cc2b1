# Export names

## Problem

An NBD client reconnects by socket and name, and resends its writes. The client ledger recognized former clients by process or address,
and failed behind a proxy, beside a later writer of the same address, after the loss of its files, and when a container got a new boot id.
Each failure let an old write replace newer data. It also made new clients wait for a file or a manager.
`bug-unrecorded-clients.md` says that no fix exists within NBD. That holds only while every attachment has the same name.

## Tokens

| Option | Result |
| --- | --- |
| A random token in the volume's record | Not built. It needs a conversion at the rise, a second field for a migration's destination, a rule in the catalog merge, and a manager to issue the token after a late abort. |
| A hash of cluster id, volume id and handover grant | Chosen. It stores nothing, and the gateway computes it from what its fence round finds. A snapshot uses its epoch. |

A token is no secret: `NBD_OPT_LIST` shows it, and the socket's mode or the certificate controls access.

A token repeats only if its inputs do, or with a probability of 2^-64 for each pair. A new cluster has a new id. Each leader skips
a random range of volume ids. Within a volume, fences already require that no grant is given to two writers, also after a restore: the first change of writer
under each leader exceeds every grant that a lost catalog can have issued, and snapshot epochs have such a margin too. So a token is exactly as unique as the fence that it names.

The gateway admits a client before its fence round, so that it can restart without a quorum. The client's requests wait. If the round finds a higher
handover grant, the session ends before it has served one, and the gateway reports the grant. The manager then returns the new token.

## Marks

A plain name is refused if a mark of the gateway has that name with another token. Two rules make that safe:

1. The end of an export is never durable before its mark. The mark is added where `ClusterState` publishes a volume or changes a snapshot, so no task can omit it.
   `put_prerequisite_record` adds it to the open transaction, or to an earlier one, without breaking a consistency group's reservation. An early mark is harmless, since it has the present token.
2. Only positive knowledge clears a mark: one process has seen the export begin in an incremental update, has seen it end, and has seen `DISC` on each plain connection.
   So the gateway stores nothing about clients, and a lost report only costs a flag.

| Option | Result |
| --- | --- |
| Mark before the export | Not built. Each snapshot would be in its gateway's record for life: an estimated 45 KB for 30 volumes of 30 snapshots, rewritten for each new snapshot. |
| Mark at the end | Chosen. The record is empty in a healthy cluster. An end costs two writes of it. |
| The manager asks about each mark | Not built. The gateway would have to keep its unclean ends until a durable acknowledgement. |

The first draft had only one bound, the fallback to all names of a gateway. A review showed that ordinary use reaches it: each snapshot that exists at a
gateway's restart leaves a mark when retention deletes it. Older snapshot marks are now reduced to 4 bytes a name, and overflow into their own volume's snapshots first.
With 30 retained snapshots, a volume that never moves loses its plain snapshot names after about 35 restarts, until `--forget-clients`.

## Catalog restores

A restored catalog lacks later marks. Refusing all names on every gateway is safe but disruptive, so the merge takes the marks of a gateway that has kept running.
A state file can be outdated, so any other gateway falls back. A gateway also registers with the sequence of its marks, which reveals a restore that nothing else does.
That closed an expected failure (`UnmarkedRestoreTest`) by accident.

The invariant: a leader trusts a gateway's marks only after comparing them with that gateway's copy. Without a copy it marks all names.

| Registration | Why marks may be missing |
| --- | --- |
| A known gateway has no copy, at its first registration with this leader | Nothing tells a failover from a restore. A later loss of the file costs nothing, since the leader has compared already. |
| An unknown gateway has a state file | Its record was removed or lost. |
| An unknown gateway has none, after a merge or the rise (`may_lack_gateways`) | It may have joined after the backup. This was open even with `catalog restore`. |

An independent reading found three more gaps, each now with a test that failed:

- A restored catalog's sequence overtook a silent gateway's, after a few snapshot deletions. The comparison now uses `published_sequence`, which rises only while the gateway is connected.
- A snapshot's attachment changes no group and no sequence, so a restore ended it without a mark. It now raises the sequence.
- `--forget-clients` for any name erased the compacted marks of all volumes, because it took a mark without tokens for an empty one.

### What no rule can cover

Take two histories. In the first, a backup is taken, gateway G joins, a volume is created, used through its plain name and deleted, G loses its state file, and etcd is restored without the command.
In the second, only the manager restarts, and G is a new machine. The catalog and G's state are equal, and no node has a group of that volume. Then a volume of that name is attached to G,
and a client sends the plain name, with the same bytes in both. It must be refused in the first, and admitted in the second, or else plain names never work on a new gateway.
The same holds for a known gateway whose state file is an old image, or was unwritable: refusing it means refusing after every power loss.

A third copy of the marks on the nodes would not close the case. A leader must attach while some nodes are silent, so the two histories recur with those nodes down.
The remainder is thus the destruction of every copy of one fact, together with a skipped step of the manual. It is in the limits of recovery. A token needs no stored fact, and is not affected.

## The rise

Converting the ledger's ended records into marks would refuse a running guest whose volume has a former client. Dropping them would admit that client.
So records from below version 4 stay in force, and admit their own client despite a mark. The ledger gets no later record.

| What the ledger did at version 4 | Covered by marks | Now |
| --- | --- | --- |
| Refuse the client of an export that ends after the rise, wherever it began | Yes. Plain connections are counted below version 4 too, and a restart makes them unclean. | Marks only |
| Refuse the client of an export that ended before the rise, whose name is exported again at the rise | No. That name must stay usable for its running guest. | The old records, until their process exits or `--forget-clients` |
| Keep an export in use until its client has reconnected | No | `ExportUsers`: tokens and process ids in the state file |
| Identify a renamed or paused gateway on one machine | No. Marks are inherited that way. | The ledger's empty copy in the catalog, with its boot id and socket path |

`ExportUsers` guards no data, so no client waits for its save, and a connection no longer writes the client file or the catalog. It is weaker than the records that it
replaces: an unforced command succeeds if the state file is lost, if the gateway itself has closed the connection, or if a new leader has never heard from a reader's gateway.
The next release can delete the ledger if it refuses to finalize while a gateway has a record, and keeps the boot id and socket path in the gateway's own record.

An export that ended below version 4 has no mark, so the rise marks all names of every gateway, except those of its present exports. `upgrade finalize --forget-clients` is the upgrade step.
A separate command afterwards was not enough: the rolling upgrade test reads new snapshots all the time, and one was refused.
A gateway's sequence is zero until then, so a new leader finishes an interrupted rise.

| Narrower rule | Why the catalog cannot prove it |
| --- | --- |
| Only volumes with a grant above zero | A deleted volume may have had the name, and leaves no record. `highest_deleted_volume_id` misses the deletions before 0.2.1. |
| Only names in the ledger | The ledger's gaps are the bug: a proxy's close erases the record. |
| Not the names of new snapshots | A deleted snapshot's name is not recorded either. |
| Not for a process that started after the rise | The socket's peer need not hold the old writes. A restarted or forking proxy is new, and so is the `nbd-client` that reconnects a kernel device. |

An attachment that *began* below version 4 stays exposed until it ends. Its own client and the former one send the same name through the same socket, possibly from the same
process, and 0.2.1 must be able to serve both after a rollback, so neither has a token. Refusing one refuses the running guest at its next reconnection.

## The handover grant's own field

Below version 4, the upper bits of `restart_count` hold the handover grant, rounded up if it is 2^23 below the grant. Version 4 has `Fence::handover_grant`, which a barrier's reply returns.

- No stored fence is rewritten. The next fence converts it, and a fence without the field is decoded as before.
- Counts start at 2^63, above every packed one. Starting at 1 would sort below a dead predecessor's delayed fence. For the fence rules this is only a higher minimum, as a higher handover grant was.
- A gateway never answers an unpacked fence with a packed one: the frame that reports it raises the gateway's cluster version first, and the format is chosen after the reads.

## Wrong guesses

- An import's assignment has no handover grant, so the first rule would have ended its session after the fence round.
- The simulator's clients parse the listed names, and crashed on the first token.
- Commit `6f05976` marked only the names with a record at the rise, to keep plain names working after an upgrade. It assumed that only a proxy's close erases a record.
  A shared process and a new boot id erase it too, so a loss remained with default settings, and the commit was reverted.

## Details in release 0.3.0

The manual has a summary of these.

### Export names

An NBD client knows only a socket and a name. After losing its connection, it can open that name again
at any later time, and repeat its writes. So each attachment and each snapshot has a **token**, and a gateway refuses
any token but the present one. Tokens start at cluster version 4, and are no secret.

| Export | Name | Returned by |
| --- | --- | --- |
| Volume | `VOLUME:TOKEN` | `volume attach`; `nbd_export` of `volume show` and of the API |
| Destination of a migration | `VOLUME:TOKEN` | `standby_nbd_export` of `volume migrate` and `volume show` |
| Snapshot | `VOLUME@SNAPSHOT:TOKEN` | `nbd_export` of `snapshot list` and of the API |
| Base of a dirty bitmap | `qemu:dirty-bitmap:SNAPSHOT:TOKEN` | The snapshot's token. With another, each query fails with `EIO`. |

A token survives gateway restarts, resizes, a timely abort and, for the destination, the handover. An abort that follows
the destination's first write gives the source a new token.

#### Plain names

A name without its token works unless the catalog has a **mark** for an earlier export of that name on that gateway.
Each export gets one when it ends. The gateway clears it once every connection that used the plain name has sent `DISC`,
as QEMU, qemu-img and nbdinfo do. The mark stays if:

- such a connection has ended without `DISC`, as those of fio, nbdsh and a killed QEMU do; or
- the gateway has restarted since the export began, or was not connected to the leading manager when it began.

`volume attach` and `volume migrate` then warn, and the gateway lists the export with its token. Use that name, or end
the former clients and repeat the command with `--forget-clients`, which also covers the volume's snapshots:

```
steadydisk volume attach db --gateway hypervisor-7 --forget-clients
```

Marks outlive the deletion of a volume and the removal of a gateway. A gateway that starts under a new name, with the socket path
and boot id of a stopped one, inherits that one's marks. Only tokens protect a client that is directed to another gateway in any other way.

A gateway refuses the plain names of all new exports if marks may be missing:

- after `upgrade finalize` without `--forget-clients`, since earlier releases keep none;
- after a catalog restore during which it was down or has restarted;
- if it joins after either of those, or returns with its state file after its record was removed;
- if it has lost its state file, and has not yet registered with the leading manager; or
- once its marks exceed their limit.

When no client of an export that ended before then runs any more, confirm it for one gateway, or for all present and future ones:

```
steadydisk gateway forget-clients hypervisor-7
steadydisk gateway forget-clients --all
```

### Former clients

Below cluster version 4, a gateway records each client until it ends, and refuses its handshake if the name now means another attachment
or snapshot. These records stay in force for plain names after `upgrade finalize`. Later clients get none.

| Client | Is known by | Ends when | If it has not ended, and its attachment has |
| --- | --- | --- | --- |
| On the Unix socket | Its process. Outside the gateway's PID namespace, that needs Linux 6.9 | It closes its connection or exits, or the machine reboots | The gateway refuses that process. Other clients and commands are not affected. |
| Over TCP, or an unknown process | The export's name, and its IP address | It sends `DISC`, and has written since it last lost a connection | `volume attach` and `volume migrate --to` for that gateway are refused, and so is every such client. |
| Of an attachment that the gateway had when it lost both its files | The volume's name | Never | The gateway refuses TCP clients, those outside its PID namespace, and processes that are older than its restart. |
| Of an attachment that the gateway had at its upgrade from 0.2.0 or older | The volume's name | Any client opens the volume after the upgrade | The gateway refuses every client. |

`--forget-clients` removes these records too. Without a manager, run this on the gateway's machine:

```
steadydisk gateway forget-clients db --socket /run/steadydisk/nbd.sock
```

After a gateway's restart, its NBD clients still count as users, so `volume detach` and `snapshot delete` need `--force` until each has
reconnected or exited. A client over TCP or outside the gateway's PID namespace counts for 24 hours, or until any client opens its export.

#### Records

Below cluster version 4, a gateway answers a new client's handshake only once its successor would know that client.

| Copy | Suffices for | Is ready after |
| --- | --- | --- |
| The client file: the path in `nbd_socket` plus `.clients`, or under systemd in `/run/steadydisk-gateway`. It is valid until a reboot | A client on the Unix socket | One write into allocated space, without a flush. A full file system leaves room for about 1,000 clients, unless it is copy-on-write |
| The state file | A TCP client, together with the client file. Any client, if the gateway cannot create that file | One save |
| The catalog | Any client, while the copy is within its limit | 250 ms and one commit |

While none can record it, a new client waits, and is disconnected after 30 s. So does one that only the catalog has, after the
gateway's restart without a manager. A client that is in a file reconnects at once. For a
gateway in a container, keep the data directory or the socket's directory across restarts.

An export that begins below cluster version 4 admits the client of an earlier one in these cases:

- It runs outside the gateway's container, which has restarted with a new boot id.
- Both files are lost, the catalog lacks it, and it reads a snapshot, or the gateway was removed before a manager failover.
- It has only used a gateway of 0.2.0 or older, and reads a snapshot or has lost its attachment before the upgrade.
- It connects through a proxy to the Unix socket, which exits or closes the connection in its stead.
- Another client of its process or IP address has since written to its attachment, or opened its snapshot. That one is
  taken for its reconnection.
