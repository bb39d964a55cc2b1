# A write that got ENOSPC took effect

**Found by** an independent tester (a model): at least 2 of 43,076 refused writes were in the volume. The questions were whether such
a write can be torn within the atomic size, or land after a later one.

**Why it happens.** After `kNoSpace` the gateway resends the sequence number as an empty mutation, and reports `ENOSPC` when that is
answered. An earlier attempt can have reached another primary, or arrive once space is free. The empty mutation is then a duplicate.
A write above 64 KiB also keeps the pieces that were not refused.

| Question | Answer |
| --- | --- |
| Torn within 64 KiB of one extent? | No. It is one mutation, and its sequence number commits either with all its data or with none. |
| After a later write? | No. The error is reported only after that number has committed, and a later write has a higher one. |
| After its own error? | **Yes, through a checksum collision.** This is the bug. |

**Cause.** A primary appends a duplicate again if the blocks have its checksums and are of an earlier term. It
[skipped the comparison of the bytes](bug-checksum-collision.md) if no *later* write could exist: the number was the last, or the
request's watermark covered the version. But the number of a refused write commits without data, so the blocks hold an *earlier*
write. With equal checksums, a delayed copy of the refused write replaced it. A read after the error returned the old data, and a
later read the refused data. A partial write that had read the old block in between would then have undone one block of it.

**Rule.** A duplicate for which `may_need_rewrite` holds is appended again:

1. without a read, only if the member applied that sequence number at the index of each block's newest version;
2. otherwise, if the blocks are intact, only if their bytes equal its data;
3. if one is corrupt, only if no later write can exist, and the member does not know that the number left the blocks unchanged.

**Safety.** Every rewrite under this rule was one before. Of those that no longer happen, case 2 has intact blocks with other bytes,
which are no copy of this write, so there is nothing to protect. Case 3 refuses a request whose number committed as an empty mutation,
and no gateway awaits that. `may_need_rewrite` and the attachment are checked again after the read, as before.

| Option | Verdict |
| --- | --- |
| Report success if the number committed with data | A primary cannot tell after a restart, and a larger write is still applied in part. NBD and disks leave the range of a failed write undefined. |
| Wait for space once an attempt's outcome is unknown | The trim that would free it waits behind that number. |
| State that a failed write may have taken effect, and compare the bytes | Chosen. |

**Limit.** If the primary's copy of the colliding block was also corrupt, and it had forgotten the number's index, the delayed copy
replaced that block. The next section replaces case 3.

**Tests.** `ChecksumCollisionTest.DelayedCopyOfARefusedWriteHasNoEffect` fails without the fix. `resend.pml` has a counterexample
without `WATERMARK_REPLACES_ONLY_CORRUPT_BLOCK`. The simulator's checkers already hold failed writes to their atomicity and order.

**Cost.** After a takeover, one device read for each resend whose index the primary does not remember.

## A corrupt block

Case 3 had three tests (a remembered index, the last number, a watermark at the version). The last two exclude a later write, but not an
earlier one, and the model's assertion exempted corrupt blocks.

**Invariant.** A gateway stops sending a write before it sends that write's empty replacement, or a later write to its blocks. A
request's watermark names an entry that existed when it was sent. So both lie above the watermark of every request for that write.

**Rule.** A duplicate replaces a corrupt block only if its watermark is at or above the barrier that starts the primary's term, and the
last empty mutation of that term. Case 1 excludes the substitute of a doubtful write, which has the number but not the data.

**Safety.** Every empty mutation of the log is then at or below the watermark, and so is the block's version, which `may_need_rewrite`
requires to be of an earlier term. By the invariant, the log has no replacement and no later write. The number is a duplicate, so it was
appended with its data, and the corrupt block is a copy of that data. During the read no replacement can be appended, since it would be a
duplicate too, and `may_need_rewrite` is checked again for a later write. Every rewrite under this rule was one before.

**Liveness.** Other duplicates of a corrupt block get `kCorrupt`, never an acknowledgement. The gateway, also that of 0.2.1, then commits a
barrier, alone, and sends this write first. That costs two round trips where the last number or an old watermark used to suffice.

| Option | Verdict |
| --- | --- |
| Store the last refused number in the group's head | Needs cluster version 4, and blocks the repair of an earlier write that is still awaited. |
| Fence again before each `ENOSPC` | Stops the whole volume for each refusal. |
| The watermark covers every empty mutation | Chosen. No stored state and no message changes. |

**Tests.** `DelayedCopyOfARefusedWriteDoesNotReplaceACorruptBlock` and `WriteRefusedInAnEarlierTermDoesNotReplaceACorruptBlock`. `resend.pml`
has a counterexample without either half of the rule.
