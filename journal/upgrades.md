# Rolling upgrades

## The problem

Release 0.1.0 promised a rolling upgrade, and could not have one. Its frame parser closes a connection on any
header version but 1, and on trailing body bytes. The codec has no optional fields. `LogEntry` is both a
message and a journal record, so one new log operation breaks old peers and the rollback of every node that
stores it. The next changes needed new operations, new store records and new control messages.

## Negotiating with a binary that cannot negotiate

The first frame of a connection must be one that 0.1.0 accepts. These options came from reading its parser;
only the last was built.

| Option | Verdict |
| --- | --- |
| Send version 2, and reconnect with 1 after the refusal | Each connection to an old node costs a second TLS handshake and loses the requests behind its `Hello`. A gateway treats a closed connection as a failed node, and starts takeovers. |
| A field in `Hello`, or a new message after it | 0.1.0 rejects both. |
| A `Ping` with a reserved token | Accepted, but it is a handshake with state on both sides, and needs another message for a later rise. |
| The manager tells each daemon its peers' versions | Wrong after a rollback, exactly while no manager is reachable. |
| The header's `payload_checksum` | 0.1.0 writes zero there and ignores it, except in control frames. It has room for two versions, and the header's checksum covers it. |

So every data frame says what its sender supports and which cluster version it knows. That adds no byte and no
round trip. The cost is that requests before the first reply use the cluster version, so they omit advisory
fields. Control connections did not need the trick: 0.1.0 already opens each with an empty Protobuf message,
which now has a field.

## The rise travels with the data

The first design had only the manager announce the rise. A primary that has heard it can then send a version-2
entry to a backup that has not, whose store still claims version 1. Refusing the entry stalls the group for as
long as that backup cannot reach a manager, which breaks the first invariant's intent. With the cluster version
in every frame, a node raises its own before it handles the message, and the journal holds the rise before the
entry.

A node accepts this from nodes and managers only. From a gateway, one stolen credential could end the rollback
window and cut off every old node. So a node answers a gateway's too-new operation with `kUnavailable` until it
has heard of the rise. That needs a manager to fail between two sends, and no peer to have heard.

The leader keeps the version with its catalog and not with its process. A manager that meets an empty etcd
creates a catalog of the newest version. If the operator then restored the real one, a version kept by the
process would spread to a cluster that was never finalized.

## When the version may rise

- **Automatically, when the last daemon registers.** Rejected: the last daemon could never go back, and nobody
  could run the new release for a week first.
- **From versions recorded in the catalog,** so that an absent daemon need not block. Rejected: a manager of
  0.1.0 preserves unknown Protobuf fields, so the record still says 2 after a rollback under that manager. And a
  gateway can be rolled back and serve with no manager at all.
- **By a command, from live connections only.** Chosen. Nothing can be stale. The price is that a dead host must
  be removed first, which at 400 hosts will be common.

One race remains: a rollback in the seconds before the command, while a standby manager's record is still
fresh. That daemon is refused when it starts, and changes nothing.

## Stored records

A version for the whole store would need the journal and the checkpoint log rewritten at the rise. Instead
each change is encoded in the oldest version that loses nothing, and has a three-byte prefix if that is not 1.
Before the rise the new release therefore writes the old bytes by construction, and `commit_change` checks it.
The rise requests a checkpoint, whose superblock makes 0.1.0 refuse the store before it writes anything. In the
milliseconds before that checkpoint, 0.1.0 instead stops at the node's identity or at a record that it cannot
decode. That window is reasoned, not tested.

## Golden bytes

Hand-written examples of 45 records would miss the next field. The test fills each record by reflection, and
stores the bytes with a description that names every field. The names matter: a filler that follows the field
list gives identical bytes when two fields of one type are swapped. The version-1 files came from the same
filler, compiled against the sources of 0.1.0.

## Results

With the real 0.1.0 binary, TLS, four nodes, two managers and one gateway, under recorded load: both orders of
the daemons, a rollback of each kind of daemon, the rise, an emptied disk and a kill of all processes. No
request failed, apart from the disconnections of a stopped gateway. Each order takes about 22 s.

With all formats of version 2 in place, 1,500 simulator seeds with `--feature upgrade` had 2,398 rollbacks and
no violation. An old daemon there
is the current code with its supported version set to 1, so the simulator finds a missing gate but not a
difference in the old code's behavior. Only the system test finds that.
