# A placeholder could pass for a doubtful write's previous contents

Found by an independent reading (by a model) of the fix for [different doubts](bug-different-doubts.md). No run has shown it.

**Symptom.** Two voters substitute one write, and only one of them knows the previous contents. A member has that one's doubt, but fills the
version from the other. Its undo would then turn the block into zeros.

**Cause.** A substitute without previous contents holds zeros, and its version has the complement of their checksum. A placeholder was zeros too. An undo
recognizes the previous contents by that complement, so it accepted the placeholder.

**Fix.** A placeholder matches neither its version's checksum nor the complement.

**Test.** `PlaceholderTest` fails without it.

**Cost.** If the previous contents really are zeros, a member with a placeholder gets them by a repair, like any other contents.
