# An expired ControllerUnpublishVolume ended a newer attachment

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** A call to a controller without a manager connection expired. A second controller unpublished the volume and
published it again. The first then detached it by force.

**Cause.** The controller read the volume's revision after its caller had left. It also answered a detach that was refused as
outdated with a new read and a new detach.

**Fix.** Each call has its own `ClusterClient`, which sends nothing after the cancellation or the deadline. The unpublication
repeats only for the attachment that it has read. Comparing only `attachment_id` would be too strict: the loop exists to wait
for a migration's takeover, which changes that id. A snapshot's creation carries the revision of its volume's read too.

**Test.** `test_expired_calls_do_not_undo_those_of_another_controller` and
`test_delayed_unpublication_keeps_a_newer_attachment`.

**Cost and limits.** An expired call no longer runs to its end, so its repetition does the rest. A call that is still in the
socket of a paused controller gets a new deadline when it is read, and can run before its cancellation arrives. CSI has no field
that would order it.
