# A refused creation of a copy was never repeated

**Found by** a code review.

**Cause.** A node only logs a creation that its store refuses, and the manager sent it once for each connection. So `volume create` timed out although the space had been freed.

**Fix.** The manager repeats an unanswered creation every 2 s. A node already ignores one for a member that exists or was deleted.

**Test.** `RefusedReplicaCreationIsRepeated`. **Cost.** None.
