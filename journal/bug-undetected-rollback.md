# An undetected rollback beside a silent holder gives older data

Found by an independent tester (a model) of device faults. It is **not fixed**. This entry shows that no fix keeps the other promises.

**Symptom.** Voters A and B acknowledge a write. A stops. B's device ignores flushes and loses power, or is restored from an image, so that
it lacks the write but has everything that the manager has recorded of it. The gateway restarts. B and C elect a primary, and reads
return the previous data. `UndetectedRollbackTest` and
`test_rollback_that_the_manager_has_missed_yields_no_old_data` show it.

## No fix exists

Assume these three promises, for any protocol and any stored format:

1. A write is acknowledged once two hosts have it durably. It does not wait for a third device, for the manager or for etcd.
2. After a power loss with one host missing, the group serves without a command.
3. A read never returns data older than an acknowledged write.

Take two executions that are equal until the gateway sends write `w` to the primary A. Messages to C, to the spare and to the manager are
delayed from then on, which promise 1 must tolerate.

| | Execution 1 | Execution 2 |
| --- | --- | --- |
| Then | A and B store `w`. By promise 1 it is acknowledged. | The message to B is delayed too. |
| Then | All hosts lose power, and the delayed messages are lost. | The same |
| Then | B's device returns to its contents from before `w`. | Nothing |
| Then | Every host but A starts, and the guest reads the block. | The same |

Each running host has the same bytes on its disks in both executions, and nothing in its memory. They therefore behave alike. Execution 2 has
no device fault, so by promise 2 the read is answered, and the only data that exists is the previous. In execution 1 that breaks
promise 3. So with a device that loses acknowledged writes, one promise has to go. Execution 1 has two faults, and the durability promise is for one.

The proof covers a counter, a checksum chain or a file's identity, since a rollback below the file system restores those too. It leaves these
ways out, each of which changes an assumption:

| Option | What it gives up |
| --- | --- |
| After a restart, wait for every voter | Promise 2. Each host that dies in a power loss would stop all its groups until an operator accepts a possible loss. That choice has no more evidence than the group has. |
| Record each write's position on a third host, in etcd or on the gateway's disk before the acknowledgement | Promise 1. Writes would wait for a third device, and stall without it. |
| A monotonic counter outside the device, such as a TPM's | The hardware, and one counter update for each batch |
| Record the store's mark more often | Nothing, but it only shortens the window: `w` can always follow the last record. |

## What does detect it

Anything that has seen `w` and survives breaks the symmetry, and each such witness is used: the other holder, a voter that has
heard of the commit, the watermark of a gateway that keeps running, and the manager's record of the store's mark.
