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
