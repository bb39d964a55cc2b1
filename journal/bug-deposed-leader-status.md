# A deposed leader answered `status`

**Found by** a code review.

**Cause.** Every other request, `node ok-to-stop` included, is answered only after a later catalog transaction has committed. `status` was exempt, so a leader that
had been paused or replaced could report its old state until its next renewal.

**Fix.** It is no longer exempt. A lease was rejected, because a monotonic clock can stand still while a virtual machine is paused.

**Test.** `DeposedLeaderAnswersNoQuery`.

**Cost.** One etcd transaction for each `status`, shared by concurrent ones.
