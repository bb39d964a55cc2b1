# A delayed duplicate replaced a newer write with the same checksum

Found by an independent tester (a model) of replication, and its siblings by a code review.

**Symptom.** A write was delayed in the network, resent, acknowledged and overwritten. When the delayed copy
reached a new primary, the block had the older data again. The two blocks had the same 32-bit checksum, and some
100,000 values of one counter contain such a pair.

**Cause.** A primary appends a resend again if its blocks still have that data, in case the other copy is unreadable.
It compared only checksums. Two more places took a checksum as proof: a restarted member restored an unreadable
entry from any request with the same blocks and checksums, even of a fenced gateway, and a revert's entry from a
snapshot in which the member had a gap.

**Fix.** The primary reads the blocks and compares the bytes. It then checks again that no later write or fence
has arrived. A reply also acknowledges earlier requests, so later ones are appended during the read, but not
answered. The read is not needed if no later write can exist: the member remembers applying that sequence number at the
index of the blocks, or it is the last number, or the request's watermark is of the new term. The first version always read, and a code
review found that it then acknowledged a resend whose block was corrupt without storing it. [Another fix](bug-corrupt-resend.md)
covers the remaining cases. An entry is restored only
from the request with its attachment and sequence number, and not from a snapshot with a gap.

Not appending the resend at all would again acknowledge it with one real copy. A window of sequence numbers
proves nothing, because the newer write can have the next number.

**Tests.** `ChecksumCollisionTest` fails without it. The gap in a revert has no test.

**Cost.** After a takeover, one device read for each resend that the new primary has already applied and cannot identify. The
replies behind it wait for that read.
