# The provisioning API, retries and tenants

## The problem

A script had to parse error text, and needed the `admin` role. It could not repeat a command that had timed
out: each run drew a new request id, so a repeated `create` failed, and a repeated `delete` could remove a
newer volume of the same name. Only the chosen designs below were built; the others were rejected by reasoning.

## A process of its own

gRPC inside the manager would save a hop. But its handshakes and refusals would compete with heartbeats, and
clients would have to find the leader. `steadydisk api` instead translates each call into the command line's
`AdminRequest`, names the caller, and sends it through the same `AdminClient`. The manager authorizes and
audits it as that caller, so permissions, quotas and retries exist once. The price is one more trusted role.
A manager of 0.1.0 refuses that role at the handshake, so it cannot run a tenant's request as an administrator's.

gRPC 1.51 has no option for the lowest TLS version, and accepts 1.2. Terminating TLS with the project's own
code would have needed a byte bridge, and identities keyed by reusable descriptor numbers. An OpenSSL hook for
new contexts disabled 1.2 in four lines. The bridge replaced it when [early calls](bug-delayed-api-call.md) needed one.

## Retries

The existing mechanisms give one effect but not one answer: a volume remembers the request that created it only
while it exists, and deletions are a ring of 256. So the catalog now has a record for each request id, written
before the request's first change and completed with its answer. The catalog commits changes in order, so no
multi-key transaction is needed. If a failover separates the two writes, the request runs again under the
recorded internal id and clock, and the existing mechanisms cover that short window.

- The internal id is random, not a hash of the user's. A tenant could compute another's hash, and join that
  request or cancel its deletion in advance.
- The bound of 20,000 records is for each caller. With one global bound, a flood would void others' retries.
- Failures are answers too, except `UNAVAILABLE`. Otherwise a delayed copy of a refused `delete` could succeed.

One mistake reached a review: a manager of 0.1.0 ignores the unknown field, so `--request-id` deleted a newer
volume there. An optional Protobuf field is compatible only if ignoring it is safe. The client now refuses.

The test makes 4,000 changes to 1,000 volumes with a one-second deadline, kills the leader every 450 calls, and
then repeats all 4,000 and compares the answers. It takes 24 s, and fails without the records.

## Tenants are a name prefix

A `tenant` field in the volume's record was the obvious design. With one namespace, `ALREADY_EXISTS` then
reveals another tenant's names, and every task must check the owner again after each wait, because a name can
be deleted and reused. With `TENANT/NAME`, authorization is a pure function of the request, a tenant's list is a
range of the ordered index, and no existing name contains the separator. The price: an existing volume joins a
tenant only by being cloned.

A quota is checked in the step that adds the record, and unfinished objects count. 30 concurrent creations
under a quota of 10 give exactly 10 volumes.

## Lists and floods

Each request started its tasks at its own rate, so 128 concurrent lists would have multiplied the work of one
poll by 128. All lists now share one rate. This came from reading the code, and was not measured by itself.

`python3 -m faults.api_flood`: 50,001 volumes of one group each, six nodes on tmpfs, TLS, 1,000 writes a second,
10 reserved cores of a heavily loaded machine. The flood is three callers with 64 concurrent requests each for
pages of 1,000. Each cell has three phases of 10 s.

| Run | Phase | Write p99, ms | Slowest API probe, ms | Refusals a second | Median refusal, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | Idle | 2.5, 2.5, 2.2 | 29, 17, 26 | | |
| 1 | Listing all, 0.6 s a pass | 2.8, 2.6, 2.6 | 16, 17, 16 | | |
| 1 | Flood | 4.5, 3.8, 4.8 | 110, 129, 168 | 3,200 to 3,700 | 20 to 24 |
| 2 | Idle | 3.0, 3.3, 3.1 | 21, 8, 20 | | |
| 2 | Listing all, 0.5 s a pass | 2.7, 3.1, 3.5 | 12, 22, 15 | | |
| 2 | Flood | 2.7, 3.5, 3.2 | 49, 68, 74 | 8,300 to 13,800 | 5 to 8 |

In run 1, all processes shared the cores, and the API parsed the caller's certificate for each request. Run 2
changed both at once: it caches the identity, and gives nodes and gateway five cores of their own, as separate
hosts would. So the two gains are not separated. The refusal times include the Python clients' queues. The
manager's longest logged stall was 32 ms in run 1 and 27 ms in run 2, against a heartbeat interval of 100 ms,
and `health` was `ok` after every phase. The storm itself has not been run under a flood.

## Details in release 0.3.0

The manual has a summary of these.

### Retries

Give each change a unique `request_id`, or `--request-id` on the command line. All requests of one role and
name with that id have one effect and get the same answer, also after a manager failover, within the limits below. A failure other than `UNAVAILABLE` is an answer too, so use a new id once its
cause is removed.

- The catalog remembers an id for at least 24 hours, and at most the latest 20,000 of each caller.
- A repeated failure has only the first 512 bytes of its text.
- A success above 32 KiB, for a command on hundreds of volumes, is not stored. Nor is one above 512 bytes once
  the caller has 8 MiB of those. A repetition then completes what is missing, and reports the current state.
- A repetition that has no stored answer gets `FAILED_PRECONDITION` if another request has since deleted what it
  created, or changed what it names.
- A restored catalog has only the ids of its backup.
- `snapshot export` and `snapshot import` ignore the id. They resume by themselves.
  `snapshot abort-import` refuses one.

With `if_not_exists` (`--if-not-exists`), an existing volume is accepted only with the requested size and
consistency group, whatever its contents. A clone without a size requests that of its source, which must
exist. An existing snapshot lacks the writes since it was taken, so the answer has
`is_preexisting`, and the command does not list it as created.

### Preconditions

A call that has timed out can still arrive, for example from a proxy's buffer. So `ResizeVolume`, `DeleteVolume`,
`AttachVolume`, `DetachVolume` and `DeleteSnapshot` need `expected_revision`. Pass the `revision` of the latest response about
that object: a `Volume`, a `Snapshot`, or the response to an attach or detach.

A revision is a point in the history of the whole catalog, so it also rises while the object is unchanged. The call fails
with `FAILED_PRECONDITION` if it would undo a request that was accepted after that point:

| Call | Fails after |
| --- | --- |
| Any | The name has passed to a new object, or the catalog was restored. |
| `AttachVolume` | A detach, an attach elsewhere, a migration, revert, import or change of the consistency group, or a fence of the gateway. |
| `DetachVolume` of an attached object | An attach, even to the same gateway, a migration or a change of the consistency group. |
| `DeleteVolume` | Any change of the volume, other than of its snapshots. |

Read the object again, decide whether the change still applies, and send it with a new `request_id`. A repetition under the
old id keeps its first `expected_revision`.

The optional `id` also restricts a call to one `Volume.id`, `Snapshot.id` or, for the detach of a volume, `attachment_id`. With another,
the call gets `NOT_FOUND`, or succeeds without an effect if it has `if_exists`.

`CreateVolume` and `CreateSnapshot` have no precondition. A delayed creation destroys nothing, but can leave an unused
object. To rule that out, repeat it under its `request_id` until it is answered.

During an upgrade from 0.2.1:

| Still on 0.2.1 | Effect |
| --- | --- |
| An API daemon | It returns revision 0 and ignores `expected_revision`, so keep sending `request_id`. After `upgrade finalize`, the five calls get `UNIMPLEMENTED` from it. |
| The leading manager | A missing revision gives `FAILED_PRECONDITION`. A resize, a new limit or a restore does not make a later call fail, nor does a request without an effect once the leader has changed. |

### Load

Each API daemon runs at most 128 requests at a time, and 32 of one caller. It refuses more at once with
`UNAVAILABLE`. It keeps about 1,000 connections, and closes further ones at once. It also closes a connection whose
handshake takes over 10 s, or that leaves an HTTP/2 `PING` unanswered for 20 s.

On a local cluster with 10 cores, listing 50,000 small volumes takes 0.5 s, and a flood of 8,000
to 14,000 requests a second is refused in a median of 5 to 8 ms. `python3 -m faults.api_flood DIRECTORY`, in
`tests/`, measures both. With the flood, the API and the whole cluster on one machine, `python3 -m faults.api_storm`
showed a storm write p99 of 2.0 ms, against 1.5 ms between the floods.
All volume lists together cover at most 128,000 groups a second, so a flood of large pages gets few answers.
