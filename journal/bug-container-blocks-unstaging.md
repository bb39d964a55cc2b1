# An unrelated container blocked unstaging

**Found by** an independent tester (a model) of the CSI driver.

**How it showed.** A container had a private mount above `/var/lib/kubelet`. NodeUnstageVolume failed while it ran.

**Cause.** Its namespace kept a copy of the staged mount, and so the device.

**Fix.** If the device is busy after the unmount, the driver removes and recreates the empty staging directory. Linux
then detaches the mounts on it in every namespace.

**Test.** `test_unrelated_mount_namespace_does_not_block_unstaging`.

**Cost and limits.** A process with an open file still blocks the call. A crash between the two steps leaves no
directory.
