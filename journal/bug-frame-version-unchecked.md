# A flipped bit in a frame's version went unnoticed

**Found by** `FrameTest.NeverDeliversControlFrameWithFlippedBit`, when the newest version became 5.

**Cause.** The checksum starts behind the version. No single bit turned 4 into another supported version, but one turns 5 into 4 or 1.

**Fix.** From version 5, the checksum is combined with the version. Older frames are unchanged.
