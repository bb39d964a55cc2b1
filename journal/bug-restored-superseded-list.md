# A restored catalog has a stale list of superseded voters

## Problem

A node's [right disk](bug-right-disk-rolled-back.md) R is exempt from the comparison of marks for each voter that has not voted on the old image O. The catalog lists those that have.
A restore of etcd without `catalog restore` can bring back a shorter list, and no report shows that. Two tests of `SupersededDiskTest` then read data older than an acknowledged write.

One wrong exemption is harmless. An exempt voter never waives a silent voter or spare, and its floor covers their logs and floors. The write's other holder therefore supplies it, or is rolled back and has no floor to report.
A loss needs a catalog that exempts **both** holders.

## Rules

1. A rolled-back voter takes its vote floor only from answers to probes that it has sent **after** the manager confirmed its listing, or told it that the former disk was dropped.
   It asks for the listing as before, once it has every answer, and then repeats that round.
2. A leader that records a former disk first drops those that it has inherited from earlier leaders.

## Why they suffice

Take a backup that has the marks of both images, and exempts voters A and B of one group. The claim is that neither image ever votes, before or after the backup, so both exemptions stay true.

A restore changes the leader, since each transaction is conditional on the leader key's revision. By rule 2, one leader has created both records, so no restore lies between them. In the first catalog with both marks, the lists are
thus complete: neither image has voted, and both know that they are rolled back. Let A be the first to vote. It is listed later, and by rule 1 it then needs an answer in which B can vote and is not rolled back.
B's image gives none before it has voted itself. B's right disk gets no floor while A's image reports none. So A does not vote.

Without rule 1, A can hold an answer of B's right disk from before the backup. Without rule 2, a first restore makes A's list stale, and a second one B's.

`former_disk.pml` now takes and restores backups at any time, and has a counterexample without either rule. An independent reading (by a model) found no fault.

## What no fix covers

A backup from before an image's first saved heartbeat still has R's mark. R is then a disk that was rolled back to a state no older than the manager's record, and the [proof for those](bug-undetected-rollback.md#no-fix-exists) applies:

| | Execution 1 | Execution 2 |
| --- | --- | --- |
| After the backup | A and B catch up on images, and acknowledge `w`. All hosts then lose power. | All hosts lose power. |
| Then | etcd is restored, and A and B get their right disks back. | Nothing |
| Then | Every host but C starts, and the guest reads the block. | The same |

A, B and etcd can have the same bytes in both, since each has returned to its contents from the time of the backup. Execution 2 has no disk fault, so the group must serve without C, and in execution 1 that returns older data.
`catalog restore` adds no knowledge of the image either. With one image, let A keep its disk and be the host that stays down, and let C miss `w`. Execution 2 is then a power loss that destroys A
and etcd, followed by the same restore. B, C and the catalog are again equal in both. That group has two intact voters and has lost one host, so it must serve.

A backup can also have O's registration without its heartbeat. That equals the catalog after the delayed registration of an earlier, dead process of R itself, which has the same old mark. No disk has failed then, so R must count as intact.

A voter that stays on its disk could durably record each rolled-back peer that it has answered. That would narrow this limit, as more frequent marks do, but not remove it: an image of O from just before `w` passes that check too. It was not built.

## Options

| Option | Verdict |
| --- | --- |
| Each new leader drops all former disks | Safe, but exchanging two disks of a three-host cluster stops etcd's quorum. The usual case would need a salvage again. |
| The image repeats its list when it registers | The image need not run after the restore. |
| Peers store the list instead of the catalog | It needs a stored field and two message fields. It would avoid the cost of rule 2. |
| Rules 1 and 2 | Chosen. They change no format. |

## Cost

A rolled-back voter needs one more round of probes. If the leader changes between the starts of two old images, a group on both needs a salvage after the right disks return, as in 0.2.1.
[A later fix](bug-right-disks-after-restarts.md) covers a first image that keeps running.
