# A reload made the plain name of an ended export unclean

**Found by** an independent tester (a model) of vhost-user guests.

**How it showed.** The source's gateway was reloaded between a migration's takeover and the exit of its QEMU. The return
migration was refused until `--forget-clients`. NBD clients had the same fault.

**Cause.** A connection whose export had ended moved without its use of the plain name, so its clean end could not clear the
mark.

**Fix.** The connection carries those exports' tokens. `Finish` lists the marks and tokens that only such connections keep, in
fields of their own, so a successor of release 0.3.0 still treats them as unclean. A predecessor that resumes makes them unclean
too.

**Test.** `test_client_of_an_ended_export_can_end_cleanly_after_reloads`.

**A second case.** The name also stayed unclean if the reload fell between QEMU's close of the socket and its exit. The watcher of that exit now keeps the closed
socket, which moves like any other connection (`test_guest_that_has_closed_its_socket_can_exit_cleanly_after_reloads`).

**Cost.** One more file descriptor for each watched process.
