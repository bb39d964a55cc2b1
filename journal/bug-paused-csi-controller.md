# A paused CSI controller ran a call that had expired in its socket

**Found by** a reading of the code (by a model), and then shown with `SIGSTOP`.

**How it showed.** 30 publications expired at a paused controller, and another controller unpublished their volumes. After the pause, one was attached
in 3 of 78 rounds, each with a large `volume_context`.

**Cause.** gRPC's timeout is relative, so the call gets a new deadline when it is read. Its cancellation follows later in the socket.

**Fix.** After its event loop has not run for 1 s, the controller sends no request for 1 s, and then none of a cancelled call. No round of 60 attached a volume.

**Test.** `test_paused_controller_drops_its_unread_calls`. It has small calls, and was not seen to fail without the fix.

**Cost and limits.** Calls wait 1 s after a pause. CSI has no field that would order calls, so this rests on the cancellation's arrival within that second,
and on a clock that runs during the pause.
