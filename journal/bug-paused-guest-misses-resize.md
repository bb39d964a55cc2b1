# A paused guest missed a resize if it resumed in another QEMU

**Found by** an independent tester (a model) of guests.

**How it showed.** A volume grew while its guest was paused or saved. The guest kept the old size after its migration or restore.

**Cause.** QEMU ignores a configuration change while the device is stopped. The next QEMU reads the new size when it creates the device, and 7.2 interrupts the guest
only for a size that differs from its own.

**Fix.** At a stop, the gateway writes a hash of the last reported size to the used ring's event index, which migrates with the guest, and which each start rewrites.
If a first start finds another hash, the barrier's query gets a size that is one sector too small. The right size follows the admission.

| Other option | Verdict |
| --- | --- |
| Change the size twice at every migration | Each guest would see its disk shrink for a moment. |
| Report a wrong size when QEMU creates the device | It stays wrong if the gateway restarts before the guest resumes. |

A second tester (a model) reloaded the gateway between the start and the barrier, and the successor did not know of the hash. It now reads the rings again,
which keep it until the admission.

**Test.** `test_guest_sees_a_resize_from_before_its_paused_migration` and `TransferTest.SuccessorAnnouncesAResizeThatAResumingGuestHasMissed`.

**Cost and limits.** The guest can see the intermediate size, which is at least its old one. The fix needs a driver with event indexes, as Linux's is, and a gateway that
was running at the pause. It misses a growth by a multiple of 32,749 sectors.
